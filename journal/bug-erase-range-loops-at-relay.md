# erase-range-loops-at-relay: `EraseRange` spends its timeout if its bucket moves while the client uses a relay

**Found by:** an independent model-run test of the known bugs and leads.

**Symptom:** In a healthy cluster with a hot, moving tail, 8 of 8,178 range erasures ended as `unavailable: the key has a new owner`.

**Cause:** A relay refuses a moved key with `kNotLeader`. An erasure stays pinned to its owner, and only `kMisdirected` returns it to its
look-up.

**Open.** Intended fix: treat the refusal as `kMisdirected` if the image names another owner, or never relay a range erasure.

**Test:** `ClientReachabilityTest.RangeErasureThroughARelayFollowsItsBucket` is the expected failure.
