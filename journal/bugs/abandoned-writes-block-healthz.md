# abandoned-writes-block-healthz: writes whose callers had disconnected kept their HTTP connection slots

**Found by:** an independent model-run test of the HTTP fixes.

**Symptom:** With 300 abandoned inserts a second for an unavailable range, a quarter of the health checks got no answer.

**Cause:** The fix of abandoned-scans-block-healthz covered only `GET`.

**Fix:** It covers every request. Cost: at the connection limit, a caller that has only half-closed may lose the response to its write (see
half-closed-writer-evicted).

**Test:** `test_writes_of_disconnected_clients_do_not_block_health_checks`.
