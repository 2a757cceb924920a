# reads-stall-on-removed-nodes: reads time out in a healthy cluster when the cached replicas are gone

**Found by:** an independent model-run test of client histories under faults.

**Symptom:** After six of nine nodes had been removed and turned off, a fifth of the open clients' gets ended as `unavailable`.

**Cause:** A read leaves its cached route only at every fifth attempt, for one random contact. Nine of the 11 attempts that fit the timeout
go to members already known to be silent.

**Open.** Intended fix: once all members of a route are suspected, send every attempt to an unsuspected contact.

**Test:** `ClientReachabilityTest.ReadsSucceedAfterAllCachedReplicasWereReplaced` is the expected failure.
