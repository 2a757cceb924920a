# slow-joiner-evicts-healthy-voters: Balancing replaces a healthy voter by a node with a slow disk (partly fixed)

**Found by** an independent model-run test of the fix for [slow-spare-blocks-rebuilds](bug-slow-spare-blocks-rebuilds.md), which introduced it.

**Symptom.** A node with syncs of 1 to 3 s joined. Groups became under-replicated, and one kill then failed writes for 10 to 30 s. No record was lost.

**Cause.** That fix accepts a learner that stays seconds behind, and did so for any move.

**Fix.** Such a learner replaces only a member that is worse.

**Open.** On real processes at 9fc5b2e, two of three runs still had one or two such groups, and 47 and 81 failed inserts; a control had none.
The cause is not traced. The earlier fix was kept, because without it a slow spare blocks the rebuild of a lost node for good.

**Test.** `HealthyMemberIsNotReplacedByASlowNode` covers the fixed case. No test shows the remainder.
