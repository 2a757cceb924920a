# insert-batch-memory: Inserts of existing keys took unbounded memory on all three replicas

**Found by** an independent model-run test of stress and resource limits.

**Symptom.** One 25 KB batch that inserted 800 existing records of 1 MB took every replica to 800 MiB, with a limit of 256 MiB, and did so
again at each restart.

**Cause.** Each existence check decodes a block into the cache. Eviction waits for the end of the loop iteration, and one iteration applies
any number of checks.

**Fix.** Once the cache holds twice its capacity, a look-up decodes nothing more on the event loop and reports the key as not cached. The
apply then waits for a worker, which ends the iteration, and prefetches no further keys. Evicting at once was rejected, because callers
rely on a loaded block staying until their task returns.

**Cost.** A get or an insert that meets such a burst takes a worker round trip.

**Test.** `RecordStoreTest.LookupsOfOneTaskDecodeABoundedAmount`.
