# aged-cluster-refuses-lossless-dead: After two removals, any leader change made `node remove --dead` report lost writes

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The command exited with 2, listed healthy ranges and advised `--accept-data-loss`.

**Cause.** Removed nodes count as silent, so only the available groups can prove the view complete. A group that changed its leader during the survey counted as unavailable, and the plain command did not ask again.

**Fix.** It asks electing groups again for up to 6 s, as a forced recovery does.

**Rejected.** Returning `unavailable` for any incomplete view would make the command line repeat silently for an hour where a loss is real.

**Test.** `AgedClusterTest.LeaderChangeDuringALosslessRemovalIsNoLoss`.
