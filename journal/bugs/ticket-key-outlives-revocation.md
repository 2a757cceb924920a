# ticket-key-outlives-revocation: A revoked node's ticket key has effects beyond its three minutes (fixed)

**Found by:** an independent model-run review of session resumption. No ticket was forged, so both consequences are derived from the code.

**Symptom:** The manual said that a revoked `node` certificate is useless three minutes after one rolling restart. The holder of that certificate can fetch the
ticket keys over an open connection until its peer restarts, and two uses of them lasted longer.

| Use | Lasts until |
|---|---|
| It forges a ticket with the role `admin` and a distant expiry time, and connects to a node that has already restarted | That connection ends |
| It decrypts the ticket that a client offers, and poses as a node. That needs a position on the client's network path | The client makes a full handshake, loads new files, or has had the ticket for two hours |

**Cause:** A node checks a key's expiry only during the handshake, and afterwards only the expiry time inside the ticket.
The session's timeout was OpenSSL's default, so the client did not learn when the key expires.

**Measured** before the fix, on three real nodes with Python's `ssl` as the client:

| Check | Result |
|---|---|
| The ticket's lifetime hint | 7,200 s |
| Resumption at all three nodes | Succeeds after 156 s, and is a full handshake after 176 s |
| The same after the nodes' authority was replaced | No resumption |
| A ticket for a `node` certificate | None |

**Fix:** The session's timeout is now a key's lifetime, so a client offers a ticket for three minutes. `TlsResumptionTest` checks the lifetime hint.
The [procedure](../../docs/guide/security.md#renew-or-revoke) for revoking a `node` certificate now has a second rolling restart, three minutes after the first.
Closing each resumed connection when its key expires would make that unnecessary, but every client would reconnect every three minutes.
