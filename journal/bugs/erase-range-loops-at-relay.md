# erase-range-loops-at-relay: `EraseRange` spends its timeout if its bucket moves while the client uses a relay

**Found by:** an independent model-run test of suspected bugs.

**Symptom:** In a healthy cluster with a hot, moving tail, 8 of 8,178 range erasures ended as `unavailable: the key has a new owner`.

**Cause:** A relay refuses a moved key with `kNotLeader`. An erasure stays pinned to its owner, and only `kMisdirected` returns it to its
look-up.

**Fix:** A range erasure is never relayed. The leader itself answers `misdirected`, which restarts the look-up.

**Test:** `ClientReachabilityTest.RangeErasureThroughARelayFollowsItsBucket`.
