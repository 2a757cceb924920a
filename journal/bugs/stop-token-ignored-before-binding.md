# stop-token-ignored-before-binding: a stopped scan of a new client waited for its timeout

**Found by:** an independent model-run test of the client's documented promises.

**Symptom:** With several seeds and the cluster down, a scan that was stopped after 0.5 s returned after its timeout of 10 s.

**Cause:** A scan watched its `stop_token` only once the client was bound to its cluster.

**Fix:** It watches the token from its start, and an unbound client ends the scan without a request.

**Test:** `ClientReachabilityTest.StopRequestEndsAScanThatWaitsForTheSeeds`.
