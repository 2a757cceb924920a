# abandoned-reads-refuse-others: 4,096 abandoned scans refused every HTTP request

**Found by:** a model-run review of the fix for abandoned-scans-block-healthz.

**Symptom:** After 5,120 clients had each sent a scan of an unavailable range with `timeout=5m` and disconnected, writes and reads of healthy
ranges got 429 for five minutes.

**Cause:** One limit counted all requests that outlive their connections, and the client cannot cancel a scan.

**Fix:** Reads and writes are counted apart, and closing a connection stops its scan or get through `ScanOptions::stop_token`. A first fix only cut
the timeouts of new scans to 5 s, so over 500 abandoned reads a second still filled the limit.

Such a burst had a second effect, for native clients too: its reads waited at the barrier of the group without a quorum, and took all 2,048 scan
executions of that node. Beyond that limit, each group may now have 32 more.

**Cost:** A node may run 32 more scans per group.

**Tests:** `test_abandoned_scans_of_an_unavailable_range_fail_no_healthy_request`, `test_burst_of_abandoned_reads_fails_no_healthy_read` and
`ClientScanTest.StopRequestEndsAScanThatGetsNoReply`.
