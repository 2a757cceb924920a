# lost-thread-blocks-recovery: The lost event loop of a running node could not be declared dead

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node had given up `thread-1`, and a group waited for that loop. `node remove --dead` with its id answered that the node is up.

**Cause.** The id of a loop named every loop of its host.

**Fix.** With `--dead`, the id of a loop that its running host has replaced names only that loop.

Two related mistakes are fixed too. `node drain --cancel` took the address of a stopped node for its dead predecessor as well, and refused. And a process with fewer threads
did not supersede the higher loops of the directory that it replaced, which then counted as a silent node.

**Tests.** `RecoveryRunbookTest.IdOfAReplacedEventLoopNamesOnlyThatLoop` and `DrainOfAStoppedNodeIsCancelledDespiteItsDeadPredecessor`; `SupersededNodeTest`.
