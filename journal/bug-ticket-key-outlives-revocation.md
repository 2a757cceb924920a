# ticket-key-outlives-revocation: A revoked node's ticket key has effects beyond its three minutes (open)

**Found by:** an independent model-run review of session resumption. No ticket was forged, so both consequences are derived from the code.

**Symptom:** The manual said that a revoked `node` certificate is useless three minutes after one rolling restart. The holder of that certificate can fetch the
ticket keys over an open connection until its peer restarts, and two uses of them last longer.

| Use | Lasts until |
|---|---|
| It forges a ticket with the role `admin` and a distant expiry time, and connects to a node that has already restarted | That connection ends |
| It decrypts the ticket that a client offers, and poses as a node. That needs a position on the client's network path | The client makes a full handshake, loads new files, or has had the ticket for two hours |

**Cause:** A node checks a key's expiry only during the handshake, and afterwards only the expiry time inside the ticket.
`IssueTicket` leaves the session's timeout at OpenSSL's default, so the client does not learn when the key expires.

**Measured,** on three real nodes with Python's `ssl` as the client:

| Check | Result |
|---|---|
| The ticket's lifetime hint | 7,200 s |
| Resumption at all three nodes | Succeeds after 156 s, and is a full handshake after 176 s |
| The same after the nodes' authority was replaced | No resumption |
| A ticket for a `node` certificate | None |

**Workaround:** After the rolling restart, wait three minutes and restart the nodes again. Then restart the clients, or have them load new files.

**Possible fix:** Set the session's timeout in `IssueTicket` to the remaining time of the key. Closing each resumed connection when its key expires would
end the first use too, but would make every client reconnect every three minutes.
