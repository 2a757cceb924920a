# wide-group-by-exceeds-memory-limit: One HTTP request with many `group_by` columns took a gigabyte (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Grouping 50,000 small records by 1,000 members took a node with a limit of 384 MiB to 1,088 MiB.

**Cause.** Values that were counted on their encoded columns became full rows only at the end, before any reservation. A batch of records was likewise checked only after it had become rows.

**Fix.** `GroupCounter` checks its limits, and calls the request's reservation, every few chunks on both paths. The same request now peaks at 54 MiB, and is refused.

**Test.** `GroupCounterTest.WideRowsAreReservedAsTheyAreCounted`, `test_http_refuses_wide_groups_within_its_memory_limit`.
