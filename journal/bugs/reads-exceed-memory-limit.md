# reads-exceed-memory-limit: HTTP reads of values that expand in JSON exceeded `--memory-limit`

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** Hundreds of concurrent reads of 1 MiB values of zero bytes took a node with a limit of 256 MiB to 360 MiB. Eight scans of 600,000
records of four bytes did the same.

**Cause:** A scan charged a part of its response only when it began the next, and a get after it had formatted its value. The internal client
decoded every reply at once, however large it became, and counted no memory per record.

**Fix:** A scan charges each part when it is full, and a get of a large value reserves before it formats. That alone left 279 MiB. The client
now decodes at most half of `read_budget_bytes` at once, and counts a record as at least its `Entry` and `Record`. The two cases then took 215
and 159 MiB.

**Tests:** `test_http_reads_of_values_that_expand_in_json_stay_within_the_limit` and `test_http_scans_of_tiny_records_stay_within_the_limit`.
