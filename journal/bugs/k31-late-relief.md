# k31-late-relief: placement moved one more range although the load only alternated between two spread routes

**Found by** `SpreadPolicyTest.HotRouteThatChangesEvery20SecondsIsSpreadOnlyOnItsFirstTurn` on other schedules: 2 of 24, and later 1 of 32.

**How it showed.** After both routes were spread, the next three cycles had one further move by load. No request failed.

**Cause.** A log of every move showed a tail that had had no write for 4 s. The key sample divides by the time since its oldest key, so the rate of a load that has ended
fades for 8 s. At 5,000 writes/s no target could take that tail; at an apparent 946 one could.

**Fix.** A full sample is empty once it has been idle for longer than it spans, and for at least a second. A tail can still move in the first second after its load ends.

**Tests.** `KeySamplerTest`, and the test above, which again allows no further move.
