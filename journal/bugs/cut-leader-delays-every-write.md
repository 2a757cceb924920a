# cut-leader-delays-every-write: a leader that one client could not reach delayed each of its sparse writes

**Found by:** an independent model-run test of client histories under faults.

**Symptom:** With one link down, every put at intervals of 3.5 s took 0.75 s, and most of a batch of 100,000 ended as `overloaded`.

**Cause:** The suspicion of a node expired after 3 s. Without a reachable leader, a batch went through a follower in 4 KiB requests, eight
at a time.

**Fix:** Writes avoid an unreachable leader until it has answered something, such as the probe that follows a forwarded write. A follower
forwards up to 64 KiB of such a client. The client sends that much only after a prompt, unpaced reply, because these requests have no credit
and a leader may count as unreachable only because it is overloaded.

**Cost:** After a leader's node has failed and returned, a client's next write to it may take one more hop.

**Test:** `ClientReachabilityTest.UnreachableLeaderDelaysOnlyTheFirstOfSparseWrites` and `LargeBatchPassesThroughAFollowerOfAnUnreachableLeader`.
