# reads-stall-on-removed-nodes: reads time out in a healthy cluster when the cached replicas are gone

**Found by:** an independent model-run test of client histories under faults.

**Symptom:** After six of nine nodes had been removed and turned off, a fifth of the open clients' gets ended as `unavailable`.

**Cause:** A read leaves its cached route only at every fifth attempt, for one random contact. Nine of the 11 attempts that fit the timeout
go to members already known to be silent.

**Fix:** Once a request has failed five times, and all members of its route are suspected, four of five attempts go to the healthiest
contact. The fifth still goes to a member, which may only be slow.

**Test:** `ClientReachabilityTest.ReadsSucceedAfterAllCachedReplicasWereReplaced`.
