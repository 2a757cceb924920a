# k11-cloned-node-splits-group: two processes with one node id both voted (partly fixed)

**Found by:** known from the design; shown by an independent model-run test of the operator's cluster commands.

**Symptom:** A copy of a data directory and its original both became verified. After a partition, each side had a leader and acknowledged writes.

**Cause:** A confirmed duplicate was only logged.

**Fix:** Both processes stop their replicas and clear their witness, which equals one node down. Stopping only one is unsafe, since the other lacks
what the first has acknowledged. They exit only
[after 30 s](bug-suspended-node-looks-healthy.md), because the first to notice must stay until the second has.

**Remainder:** Copies that never reach each other. Let the copy acknowledge a write together with B, and let both stop. The original, with its
witness, and the lagging C then have exactly the state and the messages of a run without a copy or that write, in which they must form a quorum. So no
rule can refuse only the first run. The same holds between the start of the second process and its detection.

**Cost:** A copy that is started by mistake stops the original's replicas until the original is restarted.

**Test:** `NodeIdentityTest.TwoProcessesWithOneIdFormNoQuorumUntilOneIsRestartedAlone`. `OriginalKnowsTheWritesOfACopyThatRanWhileItWasStopped` is the
expected failure.
