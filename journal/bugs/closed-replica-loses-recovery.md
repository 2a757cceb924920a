# closed-replica-loses-recovery: a forced recovery ignored a replica whose state was closed, and deleted its newer log

**Found by:** an independent model-run test of losses suspected in a design review.

**Symptom:** One segment file of the newest replica was absent for a while. A stale former member recovered the group, and 200 of 1,000 records remained.

**Cause:** A node did not report a replica without a state machine.

**Fix:** Closed replicas are ranked like the others. If the newest is closed and its log names no open voter that it can bring up to date without a snapshot, the command names it and exits with status 3: it could supply no snapshot, and its
election would make the older copies delete themselves. The command also waits for a replica that is being installed. It does not wait for one with a damaged checkpoint, which can never be read.

Cost: if the files never return, the operator must stop that node and declare it dead.

**Tests:** `SurvivorSelectionTest.RecoveryWaitsForTheNewestReplicaWhileItsStateIsClosed` and `RecoveryWaitsForAClosedReplicaWhosePeerNeedsASnapshot`.
