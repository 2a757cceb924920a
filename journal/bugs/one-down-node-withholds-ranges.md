# one-down-node-withholds-ranges: One down node keeps every recovered range withheld (fixed)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a forced recovery from the loss of two nodes, a drained node went down. The ranges stayed withheld, `status` did not name the node, and no alert fired.

**Cause.** Once two hosts are dead, a silent one may hold the last replica of a group that received the range in a handoff which the recovered group has lost. Routes are not saved, so
after a restart no running node may know that group. The alert counted only ranges without a group.

**First fix.** `status` gives the cause with the node's address, and any unavailable range raises `RpstoreRangeUnavailable`.

**Fix.** The wait cannot simply end: the group would serve an outdated copy, and the newer one would be deleted, as in [confirmer-ignores-hidden-groups](confirmer-ignores-hidden-groups.md).
But the command's own survey had every node's answer. It now gossips the groups that a single host could hide, with a digest of the dead nodes. While the digest is current and those groups are available, one host may be silent.

- The first design put the list into the nomination. That is kept only in one replica's memory, so a restart or another leader would have lost it. Gossip saves it, and passes it to new nodes.
- The silent host cannot report its [lease grants](../membership-lease.md). So the record is published only after every host has saved the removal, and is used 33 s later.
- `spec/survey.pml` agreed before the code was written. It takes the survey and the declaration as one step, so it omits a group that running dead nodes found between the two.

A host that fails during the command still keeps the ranges withheld, like [one that failed before it](k26-silent-node-postpones-recovery.md).

**Tests.** `RemovalRecordTest`; `ForcedRecoveryTest.NodeThatKeepsARangeWithheldIsNamedAndRaisesTheAlert` for a host that fails during the command.
