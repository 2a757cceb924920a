# tls-handshake-never-times-out: with TLS, a node that hung and was then power-cycled stayed unreachable for two minutes

**Found by:** an independent model-run test of the core.

**Symptom:** 30 s after the node's start, `status` called it down, and a crash of another node failed writes.

**Cause:** The hung machine's kernel had acknowledged its peers' ClientHello. A peer sends nothing more until the handshake ends, so only the keepalive after 120 s
provoked a reset.

**Fix:** Keepalives start after 2 s while an outbound handshake is pending. A timeout would also end the handshakes that wait for a busy server, which would
then get them again.

**Test:** `TlsTest.HandshakeEndsIfTheServersHostFallsSilent`.
