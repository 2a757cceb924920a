# killed-start-unverifies-node: a kill during the first sync of a start made every replica unverified

**Found by:** an independent model-run test of the witness.

**Symptom:** With one node down, a second was killed while it started. Their shared groups then had no quorum until the first returned. Nothing was lost.

**Cause:** The start's first batch has a new incarnation, which the witness got only after the sync. The newer disk then passed for an old copy.

**Fix:** Before that write, the witness stores both the recovered incarnation and the new one, and accepts either.

**Test:** `WitnessTest.StartsThatEndDuringASyncKeepTheBits`.
