# Revocation, a write-only role, and the busiest clients

With 5,000 depots, certificates get lost, and one depot can load the cluster. In 0.6.0, ending one certificate took a new authority and a restart of every node,
a depot's role `inserter` could back up everything, and nothing named a busy client.

## Revocation

The options were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Distribution | One gossiped and saved entry per certificate, confirmed like a setting | An X.509 CRL in each TLS directory: the operator must copy it to 600 machines, and needs `ca.key`. One setting with the whole list: of two concurrent revocations, one is lost |
| Identity | 128 bits of the SHA-256 digest of the public key | The usual fingerprint: a holder can turn the ECDSA signature (r, s) into (r, n - s), which is valid and has another fingerprint. The serial number: unique only per authority. The name: it defaults to the role, and the successor needs it |
| Enforcement | The handshake, the ticket, a connection's first frame, and one pass over the connections per revocation | A look-up per request: it costs the main job, and leaves pending replies flowing |
| A gateway | Its probe, once a second, carries a digest and gets the list if that differs. It refuses requests after 10 s without an answer | Serving with an old list |

The entries stay out of the replies of the settings exchange. Otherwise 600 nodes would each return the whole list for every `config set`.

An error reply on the open connection was the first idea. It would keep a client on that connection after its files are replaced. A closed connection and the alert
`certificate_revoked` take the path that expiry already has.

The role `node` is exempt where the list is checked, not only in the command. Revoking it would promise too much: clients have no list, and its holder has ticket keys and can write gossip.
The exemption also bounds a lock-out. Two admins can still revoke each other at the same moment, but a node's certificate and a newly issued one keep working.

A node that was down accepts the certificate until its first gossip. Refusing all clients until then would make every restart depend on the other nodes.

## The role `insert-only`

Roles were compared with `<`, and this one fits nowhere in that order. Each request type now needs a permission. 0.6.0 refuses an unknown `OU`, so it cannot grant more;
a second attribute on an `inserter` certificate would have been ignored there.

Two leaks remain. A client needs bucket bounds to route its writes. And an insert must report a conflict, or a depot would lose a record silently, so it can confirm a guess.

A gateway learned the cluster version from `status`, which this role may not run. The ping now carries it.

## The busiest clients

A table by client, updated for each request, would add a cache miss with thousands of connections. Sampling is noisy at a depot's rate. So each connection counts for itself, in 48 bytes
of the state that is prefetched anyway, and the sums are computed when somebody asks. Closed connections go to a table of 256 clients, so that a script which reconnects for each request shows too.

A loop over 5,000 mock connections, on one core of a shared host, three runs:

| Step | Time |
|---|---|
| Counting a request and its reply | 2.4 to 2.5 ns |
| Ranking, per `status`, and at most every 5 s for the slow-scan log | 726 to 743 us |
| Closing a connection, with a full table | 452 to 512 ns |

The loop's data is cached, and the cost was not measured in a running cluster. HTTP callers count as the node or gateway that serves them, because its client merges their requests into shared batches.
