# k11-cloned-node-splits-group: two processes with one node id both voted (fixed)

**Found by:** known from the design; shown by an independent model-run test of the operator's cluster commands.

**Symptom:** A copy of a data directory and its original both became verified. After a partition, each side had a leader and acknowledged writes.

**Cause:** A confirmed duplicate was only logged.

**Fix:** Both processes stop their replicas and clear their witness, which equals one node down. Stopping only one is unsafe, since the other lacks
what the first has acknowledged. They exit only
[after 30 s](suspended-node-looks-healthy.md), because the first to notice must stay until the second has.

That left copies that never reach each other, or that run in turn. [Verification records](../verification-records.md) close those: each member records the latest verification
of the others, and drops the messages of an earlier run.

**Wrong proof:** We had written that no rule could. Let the copy acknowledge a write together with B, and let both stop; then, we argued, the original and the lagging C have exactly the
state of a run without a copy, in which they must form a quorum. But C's state differs. The copy starts unverified, so it acknowledges nothing with B alone until its verification entry
is committed, and that needs C.

**Limit:** Records begin when the upgrade to 0.7 is finalized. An original that returns before that is not refused.

**Cost:** A copy that is started by mistake stops the original's replicas until the original is restarted.

**Tests:** `NodeIdentityTest.TwoProcessesWithOneIdFormNoQuorumUntilOneIsRestartedAlone`, `CopiedDirectoryTest`, `VerificationTest`, `LeaderReadCopyTest` and
`tests/cluster/test_copied_directories.py`.
