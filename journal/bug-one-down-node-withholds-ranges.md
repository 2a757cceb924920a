# one-down-node-withholds-ranges: One down node keeps every recovered range withheld (partly fixed)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a forced recovery from the loss of two nodes, a drained node went down. The ranges stayed withheld, `status` did not name the node, and no alert fired.

**Cause.** Once two hosts are dead, a silent one may hold the last replica of a group that received the range in a handoff which the recovered group has lost. Routes are not saved, so
after a restart no running node may know that group. The alert counted only ranges without a group.

**Fix.** `status` gives the cause with the node's address, and any unavailable range raises `RpstoreRangeUnavailable`.

**What remains.** The wait. Without it the group would serve an outdated copy, and the newer one would be deleted, as in
[confirmer-ignores-hidden-groups](bug-confirmer-ignores-hidden-groups.md). The command's own survey had every node's answer, but it is not kept, and
a leader cannot tell whether its gossip has lost a route since. Starting the node, or declaring it dead, ends the wait.

**Test.** `ForcedRecoveryTest.NodeThatKeepsARangeWithheldIsNamedAndRaisesTheAlert`, which is also the expected failure.
