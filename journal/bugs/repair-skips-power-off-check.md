# repair-skips-power-off-check: `repair` declares former nodes dead without the check that they are powered off (open)

**Found by** a model-run reading of the fix of `k2-dead-nodes-keep-acknowledging`.

**Symptom.** None was observed. Former nodes that keep running behind a partition could go on serving, as in `k2-dead-nodes-keep-acknowledging`.

**Cause.** Only `node remove --dead` asks whether a lease stops the nodes that it declares dead.

**Fix.** None was tried.

**Tests.** None; it has not been reproduced.
