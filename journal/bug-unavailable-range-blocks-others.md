# unavailable-range-blocks-others: HTTP requests for an unavailable range stall and fail those for healthy ranges

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** During 64 batches for an unavailable bucket, every write through that node got 429. During 64 scans that ended in one, larger
requests waited for those scans' timeout.

**Cause:** All HTTP requests share one client, whose 64 MiB of pending writes has no share per group. A waiting scan keeps its memory
reservation.

**Open.** Intended fix: limit the pending bytes of a group that accepts nothing, and make a stalled scan release its records while others
wait.

**Test:** `test_batches_for_an_unavailable_range_fail_no_write_to_a_healthy_one` is the expected failure, for the batches.
