# joining-node-accepts-revoked-certificate: A new node executed the put of a revoked certificate

**Found by** a model-run test.

**Symptom.** After `cert revoke` had succeeded everywhere, 3 of 10 new nodes stored an HTTP put of that certificate in their first second.

**Cause.** A node learned the cluster id from one gossip message, and the settings from a later one. Its HTTP service also accepted requests before it had joined, and retried them with the node's own certificate.

**Fix.** A node joins only by a message that has every revocation: a member adds its saved view to its reply to a node without a cluster id, and marks all other messages. With TLS, the HTTP API answers 503 until the node has joined.

**Cost.** In a cluster with revocations, a node that is first called by a member joins one round trip later. A member that runs 0.7.0 marks no message.

**Test.** `test_joining_node_executes_no_request_of_a_revoked_certificate`.
