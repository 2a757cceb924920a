# restart-hides-learner-from-recovery: after a restart of all nodes, the runbook missed a learner's only copy

**Found by:** an independent model-run test of losses suspected in a design review.

**Symptom:** The repeated removal listed no range, and `repair` recreated the range empty.

**Cause:** Gossip drops a route whose voters are all dead, and the survey dropped a group of which no voter reported.

**Fix:** The survey keeps such groups as `unlisted_groups`. They count as groups while some key has no available owner, so the removal recovers them. Counting them always would list an unavailable
group for good after a `repair` by an earlier release. `repair` looks at [every held replica](k4-repair-discards-learner-copy.md).

**Test:** `LostGroupTest.RestartOfAllNodesDoesNotHideTheCopyOfALearner`.
