# read-position-misses-refused-range: A read position did not cover the refused part of a scattered range (fixed)

**Found by:** an independent model-run review of [one barrier per scan](../../docs/internals/replication.md#one-barrier-per-scan), before its release.

**Symptom:** A reply named position 26 of a group whose entries up to 45 were acknowledged writes inside the requested range. A follower that had applied 26 would have served a stripe without them.
The test shows the wrong position. No run has shown the stale scan itself, which also needs a hedge and a lagging follower.

**Cause:** A node whose buckets leave many gaps in a request cuts it at the first gap, and refuses the rest. Its barrier, and thus its position, covered only the part before the gap.
The client normally discards the position for a refused part. If the request had been hedged, however, that part belonged to the hedge, so the refusal did not apply to it. It then
counted as omitted, and became a stripe with the reply's positions.

**Fix:** A reply to a cut request names no position, so its stripes pass a barrier. The other option was to let the client skip the refused part. The protocol promises that a position
holds for all intervals of its request, though, and only the node can keep that promise for every client.

**Test:** `AddressingTest.ReadPositionCoversWritesInTheRefusedPartOfAScatteredRange`.
