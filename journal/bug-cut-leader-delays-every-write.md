# cut-leader-delays-every-write: a leader that one client cannot reach delays each of its sparse writes

**Found by:** an independent model-run test of client histories under faults.

**Symptom:** With one link down, every put at intervals of 3.5 s took 0.75 s, and most of a batch of 100,000 ended as `overloaded`.

**Cause:** The suspicion of a node expires after 3 s. Without a reachable leader, a batch goes through a follower in 4 KiB requests, eight
at a time.

**Open.** Intended fix: keep the suspicion until a probe succeeds, and let a follower forward credit requests and large writes.

**Test:** `ClientReachabilityTest.UnreachableLeaderDelaysOnlyTheFirstOfSparseWrites` is the expected failure, for the delay.
