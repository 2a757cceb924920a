# Relays for a hot group's writes

## Problem

The busiest route takes 24,000 inserts/s from thousands of clients, one record per packet, and its tail
belongs to one group. In the first 600-machine run 7% of the inserts failed even at a fifteenth of the
load, which is about that route's share. A one-core VM with a bare TCP echo server saturates at about
10,000 requests/s, so no change behind the socket could help: the leader had to receive fewer packets.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Split the tail | Every new key lands in the right half |
| Salt the key over several groups | Every scan of that route becomes a merge, and a bucket is no longer a key range |
| Let the client wait and batch | A client sends about five records a second to that route |
| Share connections between clients | Real clients are separate machines |
| Send through the two followers | At most 3x, and they also serve the route's scans |
| **Send through other nodes, which batch** | One more hop, and one more node whose failure delays a write |

## Design

A relay sends a batch when the previous one is answered, so batches grow when the leader is slow.
Open-loop batches also keep an interval that the leader sets, 1.5 ms per relay, or they would shrink
until their messages took all of the leader's spare CPU time.
With c requests pending and k relays, the leader receives k messages per commit latency and a relay
c / k, so k is the square root of c. The same c decides when to start. A fixed rate threshold would be
wrong on one kind of machine or the other: 2,000 requests/s take over half of a small VM's core, and
3% of a core on loopback. Relaying adds work in total, so a group must also have twice the mean node's
rate; an evenly loaded cluster has no idle node to give the work to.

The relay passes the client's bytes on unchanged, so deduplication works as for any retry. It reports
`outcome_unknown` unless the batch certainly reached no handler.

## Results

| Test | Without relays | With relays |
|---|---|---|
| One route, 900 writers, 24,000 inserts/s on one-core VMs (one run) | Not run: 2.4 times the echo server's limit | No error; p50 20 ms, p99 58 ms; leader's machine 90% busy |
| One route, 2,000 writers in a closed loop, three two-core nodes on a busy shared machine, alternately | 54,200, 31,800, 44,500 inserts/s | 54,400, 44,900 |

The second row is within the noise. With three nodes only the followers can relay, and a packet costs a
tenth as much on loopback.

## What the first version got wrong

A client dropped its relay at any failure or stall, and a new leader started with none. So when
placement moved the hot tail, all 900 writers reached the new leader directly: a 2.4 s stall and an
election. The mechanism vanished exactly when the group was weakest. Now a client has a second relay,
keeps both across a change of leader or owner, and the new leader leaves clients where they are for
three measuring windows. Placement also stopped moving hot tails for disk balance, so the gain of this
change alone was not measured.

The second relay was later replaced by [the client's home node](home-node.md).
