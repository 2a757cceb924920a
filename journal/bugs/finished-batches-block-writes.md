# finished-batches-block-writes: completed batches of other clients made an idle group refuse writes

**Found by:** an independent model-run test of client histories under faults.

**Symptom:** After about 56 clients had each written one batch of 5,000 records to one group within seconds, the group refused every write
as `overloaded` for about 10 s.

**Cause:** A client reports finished sequence numbers only in its next write to the group. The results of its last request stayed in the
deduplication table, each with its key, until the floor passed, and a full table refuses everyone.

**Fix:** The key served only to select the results that a handoff copies. A result is right at any group, so a handoff now copies all point
results of the range's writers, and `PointResults` stores two bits per sequence number. The 16 MiB hold about 40 million results instead of
280,000, which no group executes within the floor's 10 to 15 s. Range erasures keep their bounds.

A final message from the client was the first plan. It was not built: a client that crashes or exits sends none, and it adds a log entry per batch.

**Cost:** The bucket checkpoint has format version 3. Versions 1 and 2, and handoff chunks in older logs, are converted when they are read.

**Tests:** `SharedResourceTest.FinishedBatchesOfOtherClientsBlockNoWrite`, `DeduplicationTableTest.KeepsAndExportsExactlyTheUnfinishedPointResults`
and `MergesPointResultsThatEarlierVersionsExportedWithTheirKeys`.
