# interrupted-command-acts-later: A killed command can take effect until its timeout, after a later one (open)

**Found by** model-run tests of earlier releases, and reproduced in the simulator.

**Symptom.** The node that ran a drain was paused, and its caller lost power. `--cancel` succeeded on another node. The first then resumed, and drained the node. Writes, `config set retention` and `node remove --dead` can do the same.

**Cause.** A node [drops a command](interrupted-retention-overrides-later.md) once it sees the disconnection or the deadline. Until then, a caller that has died looks like one that waits, whose command is concurrent with the later one and must succeed.

**Not built.** A node could ask its caller to confirm before it acts, but a pause directly after the confirmation has the same effect. Ordering modes by the arrival time of the command would close it for drains only, and make every cancellation depend on the clocks of two hosts. No fix was attempted.

**Workaround.** Wait for the timeout of the killed command, or check its effect afterwards.

**Test.** `NodeCommandsTest.DelayedDrainOfACallerThatLostPowerDoesNotOverrideACancellation` is the expected failure.
