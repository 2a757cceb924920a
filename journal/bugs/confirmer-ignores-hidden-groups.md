# confirmer-ignores-hidden-groups: a recovered group confirmed a stale range while a learner held the newer copy

**Found by:** a model-run reading of the code, and then reproduced in the simulator.

**Symptom:** The source had lost a handoff, and only a learner of the target was left. The source served its outdated copy again, so a later recovery of the target would delete the newer one.

**Cause:** The confirmation skipped a group whose voters were all lost, and did not see one without a route or an open voter.

**Fix:** It waits for every group that has had a leader and has a replica in any role or state, and for all nodes to list the same nodes. `status` shows those groups while a range is withheld.

Cost: the range stays withheld until the command has recovered them too.

**Test:** `HiddenGroupTest.RecoveredSourceWaitsForTheNewerCopyOfALearner`.
