# three-of-four-wait-after-restart: with one machine of four off, a restart of the other three stopped all service

**Found by:** an independent model-run test of the fixes to forced recovery. It was never released.

**Symptom:** No group elected a leader, and the only exit needed `--accept-data-loss`.

**Cause:** The first [fix for dead nodes that confirm each other](k1-dead-nodes-revive-group.md) required a fourth host while any was unreachable.

**Fix:** It is required only while two do not answer.

**Test:** `InitTest.ClusterSurvivesTheLossOfTheInitializingNodeRightAfterInit`.
