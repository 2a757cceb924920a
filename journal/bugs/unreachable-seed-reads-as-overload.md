# unreachable-seed-reads-as-overload: a write to an unreachable seed ended as `overloaded`

**Found by:** an independent model-run test of the client's fixes.

**Symptom:** `put` with a short timeout and a seed that refuses connections reported "the group accepts writes too slowly".

**Cause:** A part that backs off by itself can return to a new queue just before its deadline. That queue had seen no failure, so it blamed its own backlog.

**Fix:** An idle queue keeps the last error of a part that has failed without a known owner.

**Test:** `ClientReachabilityTest.WriteToAnUnreachableSeedIsUnavailable`.
