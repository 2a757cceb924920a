# expired-client-keeps-writing: An expired certificate kept its rights on open connections

**Found by** an independent model-run test of HTTP, TLS and monitoring.

**Symptom.** A library client and an HTTPS connection went on writing 30 s after their certificate had expired.

**Cause.** Validity was checked only in the handshake.

**Fix.** A connection keeps the earliest expiry of the client's chain. After it, the node closes the connection at its next request, and the
HTTP server answers 403 and closes it. The HTTP server also answers 503 once the node's own certificate has expired. Connections between nodes
are exempt: a node closes its own, and one that has renewed its files must not lose them all at once.

**Cost.** A read of the clock for each read of a client's TLS connection. A client that has renewed its files reconnects once.

**Test.** `test_expired_client_loses_its_open_connections`.
