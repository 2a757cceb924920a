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

## At full size

The rows that had been reduced were then run at their full size, at load averages of 50 to 130. Each of these tests passed ten times on 32 cores and ten times on two.

| Load | Result | Test on real nodes |
|---|---|---|
| The burst beside 300 large scans a second | 357 to 595 MiB. No small scan fails, and no call exceeds its timeout by over 100 ms. On 32 cores, **21% to 86% of the large scans fail** | `test_burst_of_large_scans_is_bounded_in_memory_and_fails_no_small_scan` |
| 104 clients offered 320,000 inserts/s | Calls were seconds late, which [is fixed](batch-admission.md#many-small-calls). Under 90 MiB | `test_saturated_io_thread_is_bounded_in_memory_and_reports_every_outcome` |
| 200 concurrent HTTP scans | All succeed; 152 MiB | `test_concurrent_scans_and_bodies_stay_within_the_memory_limit` |
| Inserts at four times the closed-loop rate of 134,000/s | 163 MiB; 105,000 stored per second | |
| 2 million inserts/s offered to nodes that share one CPU | 140 to 193 MiB. 0.4.0 fails the test with 287 | `test_inserts_at_four_times_the_capacity_stay_within_the_memory_limit` |
| `restore` of 1.5 million records after three nodes have joined three | Four of four succeed, two of them with 1 MiB buckets | `test_restore_into_a_cluster_that_has_just_grown`, with 300,000 |
| 40 HTTP scans of an unavailable range | A healthy route takes 3 ms | |

**Open:** the burst's test has since failed twice on a machine with a load average above 130. The second time, 15 of 4,500 small scans failed before their timeout.
The benchmark records no status, so the suspected cause, an `overloaded` reply with an empty retry budget, is unconfirmed.

Growth alone did not make 0.4.0's `restore` fail here, in three runs at full size. With a timeout of 500 ms it did, so the test uses that; 0.4.0 fails it in two of three runs.

## What remains

- The burst needs 300 large scans a second for 20 s. The loaded machine completed 42 to 236, with the I/O thread running or waiting for a CPU throughout and no dominant function in its profile.
  At a load average of 20 to 30, an earlier build [failed none](read-budget.md#measurements). The test therefore bounds memory and the small scans' failures only.
- No test on real nodes asserts goodput or latency. The import's test checks the credit pool, and only `bench/import_interference.py` measures the scans.
- An import still doubles the p99 of scans.
- Hundreds of thousands of write calls a second on one I/O thread [can still return late](batch-admission.md#what-remains).
