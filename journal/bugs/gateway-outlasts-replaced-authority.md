# gateway-outlasts-replaced-authority: A certificate of a replaced authority kept its open HTTPS connection

**Found by** an independent model-run test of 0.7.0.

**Symptom.** After all four steps of the runbook, the open connection still overwrote a record through a gateway.

**Cause.** An open connection was checked only for expiry, and the runbook restarts only nodes.

**Fix.** After a reload of the TLS files, the next request of each HTTPS connection verifies its chain again, on nodes too. It gets 403 and is closed if that fails. Connections to a node's own port still need the restart.

**Tests.** `test_open_connection_ends_with_the_trust_in_its_authority`.
