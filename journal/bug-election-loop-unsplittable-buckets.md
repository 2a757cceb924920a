# election-loop-unsplittable-buckets: a new leader decodes every unsplittable bucket in one loop iteration

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** With 7,000 records above `bucket-capacity` in one group, each new leader stalled for seconds. Writes failed in a rolling
restart, and one run became an election loop.

**Cause:** A new leader checks the size of every bucket. `FindMedian` decodes a small bucket inline and finds no median in a single record,
so `Splitter::RunSizeChecks` never reaches its limit of running splits.

**Open.** Intended fix: bound the bytes that one `RunSizeChecks` call reads, and skip a bucket with one entry.

**Test:** `SharedResourceTest.NewLeaderChecksUnsplittableBucketsOverSeveralLoopIterations` is the expected failure. It bounds the bytes that
one event reads, since decoding takes no simulated time.
