# closed-nominee-stalls-recovery: a forced recovery exited with 0 although its closed nominee could not bring the other survivor up to date

**Found by:** an independent model-run test of the fixes to forced recovery.

**Symptom:** The newest replica lacked a segment file, and the other voter was behind its compaction point. The range stayed unavailable, and nothing named the cause.

**Cause:** The command assumed that a closed replica can pass its log to any open voter. That one needed a snapshot.

**Fix:** A replica reports its compaction point. The command exits with status 3 and names the closed one unless an open voter's log reaches it.

**Test:** `SurvivorSelectionTest.RecoveryWaitsForAClosedReplicaWhosePeerNeedsASnapshot`.
