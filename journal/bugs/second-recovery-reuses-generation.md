# second-recovery-reuses-generation: a second forced recovery reused a generation, and `repair` then created a second owner

**Found by:** an independent model-run test of losses suspected in a design review.

**Symptom:** The survivor was lost while its learner had only a snapshot from before the recovery. The learner led in the same term, its route lost against the gossiped one, and `repair` recreated the range empty.

**Cause:** The new generation was derived from the last log entry.

**Fix:** The nomination carries the highest term of all replicas and of the gossiped route. The nominee also counts the last position of its snapshot's source, since a restart of all nodes erases gossip.
It raises its durable term at once, so the generation holds even if the other survivor wins the election. `repair` [refuses while any replica stores the range](k4-repair-discards-learner-copy.md).

**Tests:** `SurvivorSelectionTest.SecondRecoveryFromASnapshotStartsALaterGeneration`, `NominationTest.GenerationExceedsTheHighestKnownOne`.
