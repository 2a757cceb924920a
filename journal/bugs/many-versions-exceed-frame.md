# many-versions-exceed-frame: the reply for a key with many large stored versions exceeded a frame

**Found by:** a model-run test of large values, once. It was reproduced on one store, not on a cluster.

**Symptom:** With 40 unmerged versions of a value of 1 MiB, a read of its key returned 40 MiB, and a frame holds 32.

**Cause:** A read returns a block of every run and leaves the merge to the client. Nothing bounds the number of runs while compaction lags or fails.

**Fix:** A node merges a result itself once it exceeds the requested size by 12 MiB, as it already does with small results.

**Cost:** Such a read decodes all versions on the event loop.

**Test:** `StoreFaultTest.ReadOfAKeyWithManyLargeVersionsFitsAFrame`.
