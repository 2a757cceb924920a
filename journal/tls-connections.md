# Half a million TLS connections at once

## Problem

5,000 writers of any route hold a connection to every server, and start together. On 100 one-core virtual machines, 0.6.0 failed 143,000 inserts
in that start, and 329,000 on machines that were 30% slower. Scans failed too, and the servers stayed saturated for 20 and 50 s.

All figures are model-run. Each fleet figure is one run, and the hosts' contention varies between runs.

## What a connection costs

A server saturates at about 8,000 packets a second, and the steady load takes 2,900 to 3,900 of them. It meets about 300 new clients a second.

| Step, with OpenSSL 3.0.19 | Server, µs | Client, µs |
|---|---|---|
| Full handshake, in memory | 1,060 | 1,090 |
| Of that: decoding the peer's certificate | 31% | |
| Of that: checking two signatures | 21% | |
| Resumed with OpenSSL's own ticket, which holds the certificate | 730 | 355 |

In 0.6.0's start, the servers also handled 20 packets per connection beyond the steady load. Fewer than half were the handshake's. The others were relayed writes, look-ups and retries.

## Changes

| Change | Gain by itself |
|---|---|
| Handshakes run on a thread of their own | Not measured alone. They took up to 15 ms of each loop iteration, and so of each hop of a scan |
| The first packets of a connection are not acknowledged separately | 12 to 9 segments for one call on a new connection, including the 3 that close it (`transport_benchmark`, `/proc/net/snmp`) |
| Sessions resume across nodes, from a ticket without the certificate | 25,700 to 7,800 profile samples in the two handshake threads, for 1,500 connections (one run) |
| A client pings two seeds, and doubles that at growing intervals, instead of three more every 250 ms | Fleet model, 40 servers and 12 seeds: 18,270 to 11,772 failed inserts, together with slower look-ups at unconnected nodes |
| A bound client closes its other seed handshakes, a ping lasts the whole timeout, and a relay serves until its successor is connected | The same: 1 failed insert. The model also stopped charging wake-ups while a handshake runs, so this overstates the gain |
| A client's idle connections last 10 minutes instead of one | Not measured |

[relay-count](relay-count.md) has the changes to relays.

| Build, on the slower machines | Failed inserts | Failed scans | Median server under 75% busy after |
|---|---|---|---|
| 0.6.0 with the fixes of lost writes | 329,000 | 961 | 50 s |
| Background connections (see below) | 430,000 | 484 | 100 s |
| The changes above, but no resumption | 88,000 | 327 | 50 s |
| **With resumption, and fewer look-ups by relays** | 890 | 0 | 20 s |
| And connecting at once with a ticket (see below) | 63,000 | 5 | 20 s |

The builds also differ in other work, on scans and placement. The chosen one still misses its target: 824 inserts failed in the first 10 s, and the next 10 s had a scan p99 of 105 to 382 ms.
The servers were then 83% busy, and had two thirds of their connections.

## Wrong guess: connect in the background

The first version never let a write wait for a handshake. It relayed the write, opened the connection with a ping, and paused in proportion to that ping's delay. The handshake thread ran at nice 5.
The fleet model liked it: 149 failed inserts of 773,000 on 100 servers, and a scan p99 of 25 to 37 ms from the fourth second on.

Real servers stayed saturated for twice as long, and failed 430,000 inserts instead of 329,000. The model lacks what decided this:

- A write that is relayed alone takes about six more packets. That is a third of a full handshake's whole cost, and brings no progress.
- The kernel and the hypervisor took 80% of a saturated core, so a quarter of the rest made 25 connections a second.
- A reply that takes over 40 ms costs a separate acknowledgment, so saturation adds packets.

Slow handshakes thus caused relaying, which slowed the handshakes. Now the write itself opens its connection, and the thread runs at nice 1.
Any positive value keeps it out of the load signal.

## Wrong guess: connect at once with a ticket

A client opens one connection at a time, and relays its other first writes meanwhile. Without resumption that made only 60 connections per second and server, since each takes four round trips through full queues.
A resumed connection costs about as much as a relayed write, so a client with a ticket was allowed to connect at once, as it does without TLS. The same change raised the threshold for relays.
The connections were made a few seconds sooner, but 63,000 inserts failed, mostly because hot groups took their relays' batches too slowly. Both parts were reverted; which one did the harm is unknown.

## Session resumption

OpenSSL encrypts the tickets, with the keys that a callback supplies. Its ticket contains the client's certificate, whose decoding is half of a resumption. No function removes it,
and `SSL_set_session` would switch the connection's method. The callback that precedes encryption therefore decodes a copy without the certificate over the session.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who holds a ticket | Each `Client` | Each I/O thread: it would flatter a benchmark whose clients share processes |
| How nodes get keys | From the running node with the lowest id, every 20 s | Gossip: a secret would reach files and reports. A key per issuer: each node's first clients of each issuer would miss |
| What a ticket proves | A client's role, name and expiry, under one set of authorities | Nodes get none, so no key yields the role `node` at a node |
| Renewal | Only by a full handshake | A ticket on resumption: an identity would never be checked again |
| Key exchange | X25519 in each connection | Without it, a ticket key would decrypt recorded traffic |

**Cost:** whoever has a key can forge a client's ticket, or pose as a node to a client that resumes. Keys last three minutes, so revoking a node's certificate takes that much longer.

## Tried and not kept

- **A provider that hides unused decoders.** OpenSSL builds a decoder chain for every public key, from all that it has. With 5 decoders, decoding fell from 31% to 19% of a handshake.
  That needs a private library context that forwards to the default provider and bypasses the system's choice of providers, for handshakes that resumption now avoids.
- **Cheaper records.** A small record takes a few microseconds, against over 100 for its packet on these machines, and all frames of an iteration already share one record and one system call. Only a lock that each
  write took to learn whether TLS is on was removed. Anything more needs a record layer of our own.
- **Priorities among handshakes.** A dispatcher's handshake waits behind the writers'. A server learns the role only afterwards, so a client would have to claim its priority. Not built.
