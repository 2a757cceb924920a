# resumed-leader-wins-recovery: a forced recovery nominated a stale leader that had just resumed

**Found by:** an independent model-run test of the fixes to forced recovery. It was never released.

**Symptom:** The command ran within 0.5 s of the resumption of a long-replaced leader. 200 of 1,000 records remained.

**Cause:** A leader counts no ticks for its own pause, so it still reported a quorum. The [new ranking](recovery-discards-newer-learner.md) put that above the log position, among replicas of every role.

**Fix:** The survey ignores the leadership of a replica whose term is below another's or the route's. The command also distrusts a leader of which no other voter reports, unless it was nominated. Dropping
leadership from the rank would instead depose a working leader whose follower reported a moment later.

**Test:** `SurvivorSelectionTest.LeaderThatHasJustResumedIsNotPreferredToANewerLog`.
