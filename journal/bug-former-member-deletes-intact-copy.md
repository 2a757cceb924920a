# former-member-deletes-intact-copy: a returning former member deletes the only intact copy of a block

**State:** open.

**Found by:** an independent model-run test of forced recovery, by reading the code; a simulated test confirmed it.

**Symptom:** A member is replaced while it is down. Two current members are then lost, and the third has a damaged segment. The former member restarts and deletes
its replica, before the command or just after the survivor's election. After the forced recovery, the records of the damaged block are unreadable.

**Cause:** `MemberTracker::HandleProbeReply` accepts a committed exclusion from any replica, even a damaged one or one without a quorum.

**Why it is open:** No fix has been attempted. Ignoring replies that are marked `damaged` misses damage that nothing has read yet. Keeping the replica does not suffice either:
only members are repair sources, and nobody knows which records of the block have changed since the removal. A fix would retain the state directory
for the operator when the exclusion comes from a group without an unfenced, running majority.

**Test:** `SurvivorSelectionTest.FormerMemberKeepsTheOnlyIntactCopy`, an expected failure.
