# expired-client-outcome-unknown: the first write after a client's certificate had expired ended as `outcome_unknown`

**Found by:** a model-run reading of the code. The test of the expiry accepted any error for that write.

**Cause:** The node closed the connection without a word, so the client could not tell that its request had reached no handler.

**Fix:** The transport answers such a request with a goodbye. The write is then certainly not stored, and the rejected handshake of its retry gives `permission_denied`.

**Test:** `test_expired_client_loses_its_open_connections`.
