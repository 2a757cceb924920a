# handoff-with-dead-node: a group handed its range to nodes that it knew to be dead

**Found by:** a model-run reading of the code, and then reproduced in the simulator.

**Symptom:** The members of the target still ran after they were declared dead. The source committed the range to them.

**Cause:** Only replication messages of dead nodes were dropped.

**Fix:** A handoff request of a dead node is refused, and its reply counts as no answer.

**Test:** `DeadTargetTest.SourceDoesNotGiveItsRangeToDeadNodes`.
