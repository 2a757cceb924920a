# old-loop-id-kills-stopped-node: The id of a replaced event loop declared its whole stopped node dead

**Found by** an independent model-run test of the forced recovery's fixes.

**Symptom.** `node remove --dead` named the id of a replaced loop while its node was restarting. The node's live loops were declared dead too, with the last copies of 350 records.

**Cause.** The id named only that loop if its successor was up, and otherwise every loop of the host.

**Fix.** The id of any loop but the first also names only that loop if another loop of its host has the same address.

The scenario that found it still ends with fewer records, since it destroys all three replicas of some groups. In three runs that located every key
beforehand, 188, 272 and 412 of 3,000 records were missing, and each had had its replicas only on the destroyed disks.

**Test.** `RecoveryRunbookTest.IdOfAReplacedEventLoopDoesNotNameItsStoppedHost`.
