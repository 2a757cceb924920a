# tls-foreign-node-no-failover: with TLS, a foreign node at a dead leader's address fails an open writer for good

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** Every write of an open client to that group ended at once as `permission_denied`, although the other replicas had elected a
leader. New clients worked.

**Cause:** A failed verification of the server's certificate is `kPermissionDenied`, which the client takes for final. It neither suspects
the node nor looks up the new leader.

**Fix:** A rejected handshake has its own cause. A client that some node has accepted treats a rejecting host as unreachable, and tries others.
It reports `permission_denied` once most of a group, or every contact, has rejected it with no reply in between, as after its own certificate has expired.

**Test:** `test_open_writer_fails_over_from_a_foreign_node_at_its_leaders_address`.
