# dead-learner-is-no-substitute: a forced recovery exited with 0 and recovered nothing if the survivor had stopped during a drain

**Found by:** an independent model-run test of the fixes to forced recovery. It was never released.

**Symptom:** Both other voters of the survivor's log had left the group, and their two successors were dead. The survivor waited for one of the former for ever.

**Cause:** A dead node was no [substitute](k4-survivor-names-no-dead-node.md) while it was a learner in that log, or in one half of a joint configuration.

**Fix:** The nominee first drops its dead learners, and an outgoing half that adds no voter with a replica. If it still lacks a substitute, the command exits with status 3 and names the node.

**Tests:** `SurvivorSelectionTest.SurvivorThatStoppedDuringAReplacementRecoversTheGroup`, `RecoveryConfigurationTest`.
