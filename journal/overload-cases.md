# The overload cases of 0.4.0, repeated

Eleven loads broke 0.4.0 on one machine. After the changes to [load control](load-control.md) they were repeated on real processes: three
nodes, or six where a range must be unavailable. Each figure is one run on a 32-core machine with other work, at load averages of 2 to 37.
The 0.4.0 column is from the earlier measurements, with other scripts.

| Load | 0.4.0 | Now | Test |
|---|---|---|---|
| A burst of 1,500 scans of 50,000 records, beside 300 a second (now 100 a second) | 44% fail; 13.6 GB | 174 of the burst are `overloaded`, and no other fails; 405 MiB | `BurstOfLargeScansHoldsFewResultsAndDelaysNoSmallScan` |
| One `Write` of 400,000 records | 261,214 stored; others refused for 9 s | All stored in 0.7 s; another client waits up to 129 ms | `BatchLargerThanTheDeduplicationTableDelaysNoOtherClient` |
| One write pending on an unavailable range | Other writes stall for 23 s | 7,363 batches of 1,000; none fails; the slowest takes 15 ms | `WriteToAnUnavailableRangeDelaysNoWriteToAHealthyOne` |
| 104 clients on one I/O thread, offered 20,000, 80,000 and 320,000/s | 20,006, 12,548 and 85/s | 20,028, 80,034 and 154,812/s | `TenTimesTheCapacityKeepsGoodputAndEndsAsOverloaded` |
| That overload, with a 2 s timeout | Writes return after 3 s | After at most 0.63 s | `TimeoutIncludesTheWaitForTheIoThread` |
| An `import` beside scans: p99 of 100 and of 50,000 records, ms | 1 to 35; 9 to 67 | 3.4 to 7.0; 8.7 to 15.9 | `DelayedReadsLimitTheRateOfCredits`; `bench/import_interference.py` |
| `restore` into a cluster that has just grown | Two of three fail | Three of three store 1.5 million records | `test_restore_waits_for_a_cluster_that_stalls` |
| Concurrent HTTP scans (200, now 60); 16 POSTs of 8 MB of `[` | 2.7 and 7.3 GB | 168 MiB; under the limit of 256 | `test_concurrent_scans_and_bodies_stay_within_the_memory_limit` |
| 40 HTTP scans of an unavailable range | A healthy route takes 9 s | It is answered while all 40 wait; not timed | `test_scans_of_an_unavailable_range_do_not_block_a_healthy_one` |
| Inserts at four times the capacity (now two to three times) | 558 MB | [210 MiB, and 232 beside HTTP](memory-limit.md) | `test_insert_overload_beside_http_traffic_stays_within_the_memory_limit` |
| `limit=1` after 30,000 of 140,000 keys are erased, ms | 0.13 to 34-60 | Median 0.26 to 2.3, and 0.30 after 3 s; the first takes 12 | `LimitedReadOfErasedRecordsGetsThemCompacted` |

## Two further cases

| Load | Before | Now | Test |
|---|---|---|---|
| The burst of scans through Python's `AsyncClient`, with a 5 s timeout | 17 GiB; a call of 27 s | [About 400 MiB; 5.05 s](queued-results.md) | `test_asyncio_burst_of_large_scans_is_bounded_in_memory_and_time` |
| 1,000,000 records/s in batches of 100, with a 2 s timeout | Calls of 4.6 to 7.5 s | [At most 1.98 s](batch-admission.md) | `BatchesBehindALongBacklogAreRefusedBeforeTheirTimeout`, `CallsAreRefusedWhileTooManyMutationsArePending` |

## What remains

- All these tests pass. Four are weaker than their row. The burst and the 104 clients are tested against a mock cluster, and at full size only by `client_benchmark`. The
  import's test checks the credit pool, not a scan's latency. The restore's test stalls a cluster instead of growing one.
- An import still doubles the p99 of scans.
- At a load average of 60 or more, one I/O thread that is offered 250,000 or more write *calls* a second [returns them up to 1.7 s late](batch-admission.md#what-remains).
