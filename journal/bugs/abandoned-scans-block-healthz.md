# abandoned-scans-block-healthz: requests of disconnected clients keep their connection slots

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** After 1,100 clients had each sent a scan of an unavailable range and disconnected, the node closed every new connection, those
for `/healthz` too, until the scans timed out.

**Cause:** `HttpConnection` has no read pending while its handler runs, so it misses the peer's FIN and is never evictable.

**Fix:** At the connection limit, a `GET` whose caller has disconnected gives up its slot. Its scan still runs until its timeout, so beyond
4,096 such reads further ones get 429 (see abandoned-reads-refuse-others); health checks and metrics are always served.

**Test:** `test_scans_of_disconnected_clients_do_not_block_health_checks`.
