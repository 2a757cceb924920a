# abandoned-scans-block-healthz: requests of disconnected clients keep their connection slots

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** After 1,100 clients had each sent a scan of an unavailable range and disconnected, the node closed every new connection, those
for `/healthz` too, until the scans timed out.

**Cause:** `HttpConnection` has no read pending while its handler runs, so it misses the peer's FIN and is never evictable.

**Open.** Intended fix: watch for the end of the stream during a request, stop its scan, and keep some slots for new connections.

**Test:** `test_scans_of_disconnected_clients_do_not_block_health_checks` is the expected failure.
