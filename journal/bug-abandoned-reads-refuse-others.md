# abandoned-reads-refuse-others: 4,096 abandoned scans refused every HTTP request

**Found by:** a model-run review of the fix for abandoned-scans-block-healthz.

**Symptom:** After 5,120 clients had each sent a scan of an unavailable range with `timeout=5m` and disconnected, writes and reads of healthy
ranges got 429 for five minutes.

**Cause:** One limit counted all requests that outlive their connections, and the client cannot cancel a scan.

**Fix:** Reads and writes are counted apart. Beyond 512 abandoned reads, a new scan waits at most the default 5 s, so long ones cannot fill the
limit.

**Cost:** Meanwhile a connected caller's longer `timeout` is cut too. Over about 500 abandoned reads a second still fill the limit, until 5 s
after they stop.

**Test:** `test_abandoned_scans_of_an_unavailable_range_fail_no_healthy_request`.
