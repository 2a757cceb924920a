# list-only-removes-node: `node-remove` with `list_only` drained and removed the node

**Found by** an independent model-run test of the operator's commands.

**Symptom.** Without `dead`, the first call drained the node and the second removed it.

**Cause.** Only the branch for `dead` read the argument, and it tested only its presence.

**Fix.** The command reads the value once, before both branches.

**Tests.** `NodeCommandsTest.ListOnlyDrainsNoNode` and `ListOnlyPreviewsAForcedRecovery`.
