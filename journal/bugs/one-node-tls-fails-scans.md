# one-node-tls-fails-scans: with TLS, one node with the wrong authority or clock fails every large scan

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** With one node of three on the previous authority, or 2 h behind a new certificate, 30 of 30 large scans ended as
`permission_denied`. Gets and puts succeeded.

**Cause:** A large scan sends stripes to followers, and a failed handshake with any of them is fatal to it.

**Fix:** That of [tls-foreign-node-no-failover](tls-foreign-node-no-failover.md).

**Test:** `test_large_scans_succeed_beside_a_node_of_another_authority`.
