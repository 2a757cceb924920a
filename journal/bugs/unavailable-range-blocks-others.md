# unavailable-range-blocks-others: HTTP requests for an unavailable range stalled and failed those for healthy ranges

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** During 64 batches for an unavailable bucket, every write through that node got 429. During 64 scans that ended in one, larger
requests waited for those scans' timeout.

**Cause:** All HTTP requests share one client, whose 64 MiB of pending writes had no share per group. A waiting scan or batch kept its memory
reservation, and a scan that found no memory queued for 48 MiB without knowing whether its range was available.

**Fix:** At its bounds, the client refuses the unsent writes of failing groups. While a request waits for HTTP memory, the server asks the
others for theirs every 100 ms. The client then refuses such writes beyond a sixteenth of that memory, and a scan that has received nothing
for 1 s discards its records. A scan without memory reads on and only measures its result, so it queues only if its whole range has answered.

**Cost:** A scan that finds no memory reads its range twice. The one request that was sent to a failing group keeps its batch's memory for up
to 5 s, which with the smallest `--memory-limit` and a body of 8 MiB is most of it: see [large-batch-delays-others](large-batch-delays-others.md).

**Tests:** `BlockedWriteTest`, and the three tests of batches and scans for an unavailable range in `tests/cluster/test_http_faults.py`.
