# hung-syncs-look-healthy: a group with two hung disks commits nothing and looks healthy

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** With both followers' disks frozen, every put ended as `outcome_unknown`. `status` listed no problem, `/readyz` was 200, no
alert fired, and `safe-to-stop` approved the only node with a working disk.

**Cause:** A follower counts as caught up if it has an earlier commit index, which holds trivially when nothing commits. Followers answer
heartbeats without their disks, and a sync is measured only when it returns.

**Open.** Intended fix: compare followers with an earlier last index of the leader, report a group whose oldest uncommitted entry is seconds
old, and alert on the age of the running sync.

**Test:** `HungFollowersTest.StatusListsAProblem` and `OnlyNodeWithAWorkingDiskIsNotSafeToStop` are the expected failures.
