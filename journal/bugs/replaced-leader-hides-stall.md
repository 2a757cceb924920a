# replaced-leader-hides-stall: a write was resent to one paused node if the cached leader's address had a new node

**Found by:** an independent model-run test of client histories under faults.

**Symptom:** Two members had new disks or had exchanged addresses, and the third was paused. An open client's first put took 3.7 to 5 s, or ended as `outcome_unknown`.

**Cause:** A stalled attempt was abandoned in favor of the cached leader, which the resend then skipped as a wrong node. That repeated every 250 ms, counted no failure and
preempted the look-up of the leader.

**Fix:** A leader that is known to be a wrong node supersedes no attempt.

**Test:** `ClientReachabilityTest.WriteLeavesAPausedFollowerAfterTheOtherMembersSwappedAddresses`.
