# forgotten-connections-fail-requests: the first request failed after a firewall had forgotten a client's connections

**Found by:** an independent model-run test of suspected bugs.

**Symptom:** With its existing connections silently dropped and every node reachable, a client's next get, scan or insert failed after 5 s.

**Cause:** Retries and hedges reused each node's connection, which closes only at `TCP_USER_TIMEOUT`. That is 6 s, more than the default
timeout.

**Fix:** A client's call opens a new connection if the old one has been silent for 500 ms and TCP is retransmitting on it. The host of a paused
node acknowledges, so it gets no new connection. If two hosts are in that state and none has answered since, all connections are replaced,
because retries in a large cluster would otherwise meet one dropped connection after another. A replaced connection keeps its pending calls:
closing it, as a lower `TCP_USER_TIMEOUT` does, would end an operator's command as `outcome_unknown` after a short loss of packets.

**Cost:** That rule also replaced the connections of a congested client. They are now replaced only if one new connection is answered first: see [congested-clients](../congested-clients.md).

**Test:** `ForgottenConnectionTest`, and `test_get_succeeds_after_a_firewall_has_forgotten_the_connections` on real sockets.
