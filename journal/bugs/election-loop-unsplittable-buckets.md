# election-loop-unsplittable-buckets: a new leader decoded every unsplittable bucket in one loop iteration

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** With 7,000 records above `bucket-capacity` in one group, each new leader stalled for seconds. Writes failed in a rolling
restart, and one run became an election loop.

**Cause:** A new leader checks the size of every bucket. `FindMedian` decodes a small bucket inline and finds no median in a single record,
so `Splitter::RunSizeChecks` never reached its limit of running splits.

**Fix:** The splitter pauses for 1 ms after each 1 MiB of buckets whose median it has searched. `FindMedianKey` reads no block if the indexes
show a single key.

**Test:** `UnsplittableBucketTest.NewLeaderChecksThemOverSeveralLoopIterations` bounds the bytes that one event reads, since decoding takes no
simulated time.
