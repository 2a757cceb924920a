# erased-records-keep-expiry-suspended: Expiry stayed suspended after the older records were erased

**Found by** an independent model-run test of the fix for `write-during-retention-check`.

**Symptom.** A group with 300 MB stayed suspended after `erase-range` had removed its 100 older records, and the repeated command was refused.

**Cause.** A table's earliest time includes its erased records, and a sample of over 32 MiB of such tables never returned 0.

**Fix.** That of [load-fails-retention-check](load-fails-retention-check.md). The leader's search has no time limit, and the next one starts 10 s after its end.

**Cost.** A suspended group may read its whole store for each search.

**Test.** `AgeEstimateTest.ErasedRecordsOfFlushedTablesDoNotCount`.
