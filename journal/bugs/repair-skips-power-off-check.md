# repair-skips-power-off-check: `repair` declared former nodes dead without the check that they are powered off (fixed)

**Found by** a model-run reading of the fix of `k2-dead-nodes-keep-acknowledging`, and reproduced in the simulator.

**Symptom.** Three nodes with `--no-membership-lease` were replaced by empty ones, and no running node knew their group. `repair` declared them dead and recreated their range, where `node remove --dead` refuses. Behind a partition they would have gone on serving.

**Cause.** Only `node remove --dead` asked whether a lease stops the nodes that it declares dead.

**Fix.** Both commands call one check (`src/recovery/plan/power_off_check.cc`), and `repair` has `--powered-off` and `--remaining-nodes` too. It checks only the nodes that it declares dead itself, so a repair after a forced recovery needs no option.
A seed of 0.7.0 ignores the options. Until `upgrade finalize`, the command line therefore requires them whenever a node was replaced.

**Cost.** A script that repairs after such a replacement needs two more options.

**Test.** `LostGroupTest.RepairDeclaresNodesWithoutALeaseDeadOnlyIfTheyArePoweredOff`.
