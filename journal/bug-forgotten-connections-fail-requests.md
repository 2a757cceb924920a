# forgotten-connections-fail-requests: the first request fails after a firewall has forgotten a client's connections

**Found by:** an independent model-run test of the known bugs and leads.

**Symptom:** With its existing connections silently dropped and every node reachable, a client's next get, scan or insert failed after 5 s.

**Cause:** Retries and hedges reuse each node's connection, which closes only at `TCP_USER_TIMEOUT`. That is 6 s, more than the default
timeout.

**Open.** Intended fix: retry over a new connection if an attempt times out and the peer has not acknowledged its bytes.

**Test:** `test_get_succeeds_after_a_firewall_has_forgotten_the_connections` is the expected failure.
