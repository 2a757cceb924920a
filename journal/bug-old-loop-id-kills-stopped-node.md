# old-loop-id-kills-stopped-node: The id of a replaced event loop declared its whole stopped node dead

**Found by** an independent model-run test of the forced recovery's fixes.

**Symptom.** `node remove --dead` named the id of a replaced loop while its node was restarting. The node's live loops were declared dead too, with the last copies of 350 records.

**Cause.** The id named only that loop if its successor was up, and otherwise every loop of the host.

**Fix.** The id of any loop but the first also names only that loop if another loop of its host has the same address.

**Test.** `RecoveryRunbookTest.IdOfAReplacedEventLoopDoesNotNameItsStoppedHost`.
