# tls-foreign-node-no-failover: with TLS, a foreign node at a dead leader's address fails an open writer for good

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** Every write of an open client to that group ended at once as `permission_denied`, although the other replicas had elected a
leader. New clients worked.

**Cause:** A failed verification of the server's certificate is `kPermissionDenied`, which the client takes for final. It neither suspects
the node nor looks up the new leader.

**Open.** Intended fix: treat a failed handshake as that peer being unreachable, and report `permission_denied` only if no node accepts one
or a node refuses the role.

**Test:** `test_open_writer_fails_over_from_a_foreign_node_at_its_leaders_address` is the expected failure.
