# interrupted-drain-overrides-cancel: An interrupted `node drain` undid a later `node drain --cancel`

**Found by** a model-run reading of the code, and by an independent model-run test of the operator's commands.

**Symptom.** A drain waited for a silent node to save the mode, and was interrupted. `--cancel` succeeded on another seed. Three seconds later the node was draining again.

**Cause.** A command that finds a newer mode [publishes its own again](drain-cancel-is-lost.md), since its seed may have missed an earlier change. It did so
after its caller had left, when the newer mode was that of a later command.

**Fix.** It publishes again only while its caller is connected. If the node cannot see the disconnection, the command [still acts until its timeout](interrupted-retention-overrides-later.md).

**Test.** `NodeCommandsTest.InterruptedDrainDoesNotOverrideALaterCancellation`.
