# removed-learner-becomes-voter: `node remove` returned 0 for a node that then became a voter

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** The node was receiving a snapshot. It was reported as removed, and seconds later had displaced a voter.

**Cause:** The command counted only voters, and a leader promoted its learner whatever the mode.

**Fix:** A leader reports all its members, and the command waits for each group that names the node. A leader abandons a learner that is not active.

**Test:** `NodeCommandsTest.RemovedLearnerDoesNotBecomeAVoter`.
