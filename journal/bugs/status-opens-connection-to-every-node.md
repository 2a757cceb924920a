# status-opens-connection-to-every-node: One node makes a TLS handshake with every event loop for each report

**Found by** a model's reading of the code.

**Symptom.** `status` made its seed open a connection to each of the other nodes' event loops, and so did the ownership monitor every 10 s while two nodes were down. A full handshake takes about 1 ms, so 2,400 loops need more than the report's timeout, and beyond 1,024 the connections are not even kept.

**Cause.** `CollectReports` called every node directly, and used relays only for those that had not answered after 400 ms. Those relays then added calls while the handshakes still queued.

**Fix.** If a collection needs over 64 new connections, each run of about the square root of the nodes, in id order, is asked through its first node. Every collector picks the same runs, so the connections are reused. A node is called directly once a relay reports a failure, or after 800 ms if at most 64 are left. Nodes of 0.7.0 already relay such requests. 330 processes with four loops each never became healthy on eight cores, so the time of `status` could not be compared on one machine. The first version left out rounds with a short timeout, and [on 1,632 loops](../fleet-of-0.8.0.md#1632-event-loops) a first `status` still took 8 s. The final one has not run there.

**Cost.** One more hop for most reports. A relay that stalls delays its run by 400 ms.

**Tests.** `AdminTest.StatusOfALargeClusterOpensFewConnectionsAndOutlastsASilentRelay`.
