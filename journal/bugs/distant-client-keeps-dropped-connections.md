# distant-client-keeps-dropped-connections: A distant TLS client failed after a firewall had forgotten its connections (fixed)

**Found by** a model-run test of the trial connections, before their release.

**Symptom.** With six nodes, TLS and a round trip of 200 ms, the first insert of two of three clients ended as `outcome_unknown` after 5 s. Before trials existed, each took 2.7 s.

**Cause.** Only a trial that was answered within 500 ms replaced all connections. With TLS, an answer takes three round trips, so beyond 167 ms every trial counted as a sign of congestion. Each replaced one
connection, and suspended trials for 1 to 2 s. Beyond 500 ms, every trial would have timed out.

**Fix.** Both limits start after the shortest time that any of the client's connections has taken for its first answer. The minimum is used because congestion and queues of handshakes do not raise it. It is negligible in a data centre.

**Cost.** Those inserts now take 3.4 to 4.4 s, since a retry waits for the trial before it connects to another node.

**Test.** `TransportTest.DistantClientReplacesAllForgottenConnectionsAfterOneTrial`.
