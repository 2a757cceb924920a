# missed-retirement-stops-recovered-group: A node that a recovery missed retires a group that is serving (open)

**Found by** an independent model-run test of retained copies, in the simulator.

**Symptom.** A group retires while one of its members is down. A forced recovery starts from that member, and [misses a node](bug-recovery-misses-unknown-node.md) that knows of the retirement.
When that node returns, all three replicas of the recovered group are deleted, and its ranges have no owner.

**Cause.** A retirement has the highest version in gossip, so it supersedes the routes of every later generation, and `DeleteRetiredReplicas` acts on it.

**Recovery.** Each replica retains a `retired` copy, which stays because the cluster has dead nodes. `repair` recreates the ranges, and `restore` of the salvaged copy refills them.

**Why it is open.** Keeping the replicas would not keep their ranges available, since gossip accepts no further route of that group. The fix is a generation in each retirement: in gossip, in tombstones and in probe replies.
Those are three formats that 0.6.0 reads.

**Peers.** TiKV's Online Unsafe Recovery excludes the case by its precondition: the operator must name all stores that cannot be recovered, and those must not restart (its page in the TiDB manual).

**Test.** `UnknownMembersTest.RecoveredGroupOutlivesARetirementThatTheRecoveryMissed` is the expected failure. It also checks the recovery.
