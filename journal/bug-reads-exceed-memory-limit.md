# reads-exceed-memory-limit: HTTP reads of values that expand in JSON exceed `--memory-limit`

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** Hundreds of concurrent reads of 1 MiB values of zero bytes took a node with a limit of 256 MiB to 360 MiB.

**Cause:** By reading, both endpoints format a record before they reserve its memory, and the internal client budgets replies by their
compressed size.

**Open.** Intended fix: reserve a record's largest formatted size before formatting it, and charge decoded bytes to the read budget.

**Test:** `test_http_reads_of_values_that_expand_in_json_stay_within_the_limit` is the expected failure.
