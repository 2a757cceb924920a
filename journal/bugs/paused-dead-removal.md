# paused-dead-removal: `node remove --dead` declared nodes dead after its caller had given up

**Found by:** a model-run reading of the code, and then reproduced in the simulator.

**Symptom:** The node that ran the command was paused during its survey, and saved the removal when it resumed.

**Cause:** The command did not check its deadline.

**Fix:** It checks before the removal and before the nominations. A pause after the check can still delay a removal that the operator had ordered. A delayed nomination is refused by a replica that has restarted or knows a later generation.

**Test:** `SurvivorSelectionTest.PausedCommandDeclaresNoNodeDeadAfterItsDeadline`.
