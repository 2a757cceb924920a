# Replication rounds and the whole load

## Problem

The whole load is 300,000 unbatched inserts/s and 2,000 scans/s on 16 one-core nodes: 53 µs of server
CPU time per insert, scans included. At 3586ef3 only 20 to 30% of it met the scan target. A first profile
(8 nodes, 60,000 inserts/s) showed 111 µs per insert:

| Cost | Measured |
|---|---|
| `sendmsg`, which on loopback includes the receiver's TCP work and its wake-up | 22% |
| The log thread: 430 syncs/s per node, 230 µs and 3.4 context switches each | 12% |
| `recv` and `epoll_wait` | 10% |
| Context switches of the event loop | 1,900/s per node |
| Mean read barrier | 14 ms |

The guess had been that rounds dominate. They were about a third; the rest of the profile was flat, and
mostly cache misses. On one-core VMs rounds do dominate: see [the fleet journal](fleet.md).

## Changes

"Local" means 6 or 8 one-core nodes on reserved cores of a machine whose other cores were compiling, and
one run per figure. Such runs varied by 20% or more, so counts are given where they exist. The first five
changes were timed only together; their separate effects below are counts.

| Change | Its own effect |
|---|---|
| Acknowledged entries replace heartbeats; idle groups send one per 300 ms | 40 messages/s per group become 0 under load and 13 when idle (unit tests) |
| One connection per pair of nodes | A message no longer needs a second packet for its TCP acknowledgment |
| The slower follower gets batches | Ten commits in one tick take 22 messages instead of 40 (unit test) |
| Rounds of up to 8 ms | 1,000 requests at 10,000/s take about 13 rounds instead of 100 (unit test) |
| A busy log waits up to 4 ms before a sync | Not counted separately |
| **The five together** | Local: 111 µs at 60,000/s to 83 µs at 75,000/s; 57 to 16 syncs per 1,000 inserts. VMs at 500/s each: 11.5 to 6.8 packets per insert |
| Deduplication state is prefetched per entry and pruned in place | 3.6% to 1.2% of server CPU time |
| Write replies are sent last, with 32 sends and 32 reads per loop iteration | See below. No change in CPU time |

[Sorted memtable batches](memtable-batches.md), [read priorities and coalesced wake-ups](transport.md),
[leader reads](scan-latency.md), [relays](write-relays.md), [the allocator](allocator.md) and
[node balancing](node-load.md) landed in the same hour, and together took the cost to 44 µs.

**Reply order** decides scan latency near saturation. A commit releases hundreds of replies at about 14 µs
each, and each hop of a scan waited behind them. On an idle 32-core machine, 16 nodes, alternating runs
(ccd5cf5 against 95dece0), scan p99 in ms by size class:

| Load | Before | After |
|---|---|---|
| 65% | 14/20/34/40; 15/20/35/36 | 11/17/25/24; 13/19/30/32 |
| 65%, while the host took CPU time from the machine | 68/88/153/187 | 45/66/173/142 |
| 100% offered; the saturated generator delivered 79-91% | 40/51/107/163 | 20/27/44/47; 19/27/44/58 |

The other three runs at 100% exceeded the script's time limit. From here on the bottleneck was
[the load generator](load-generator-cost.md).

At 89c00d2 the whole load took 13.1 server cores, 44 µs per insert, against 142 µs at 3586ef3 and 30% of the
load. Scan p99 was 18/21/42/49.6, 15/17/31/35 and 15/20/35/43 ms in three runs. About a third of what remains
is the kernel's `send` and `recv` for each request.

On three nodes, 2,000 closed-loop writers left every thread under 65% busy, so that benchmark now uses 5,000.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| What sets the interval | The request rate and the latency of a round. Both are deterministic, so the simulator exercises them | CPU utilization: it oscillates with the interval, and misses a tunnel that shares the core |
| Closed-loop writers, whose throughput is the inverse of the latency | The client marks a write that directly follows a completion | Detecting them on the server: at 60 writes/s and 16 ms of latency the two kinds look alike |
| Acknowledgments | Sent when the sync ends | Holding them for the next tick: few peers both lead and follow each other, so it merges few packets and adds an interval |
| When the slower follower is needed after all | At three uncommitted entries or the next tick; the first to acknowledge becomes the faster one | A hedge timer per entry |
| Idle groups | A longer period, announced in the heartbeat and confirmed in the reply. Failover takes 200 ms longer, and older nodes never confirm | Hibernation, which needs a wake-up protocol and fails over late |

Batching for one follower broke reads of history without a leader: a barrier answer was never below the
responder's applied index, which the lagging replica could not reach. A request now carries the reader's
applied index, and the answer names only a later entry that affects the read.

A fault test caught a second regression. A follower forwards a write to a leader that the client cannot
reach only if it heard from it within 150 ms, which an idle leader now exceeded. An announced idle period
no longer counts as silence.

## Tried and rejected

All local.

| Idea | Result |
|---|---|
| One connection per client, through a relay, so that sockets stay in the cache | Estimated with 200 writers instead of 1,250 at the same rate: 5.12 cores against 5.06 |
| Huge pages for the servers' heap | Page faults fell from 41,000/s to 5,000/s, but CPU time did not (6.27 cores against 6.10), and one run stalled for 2 s |
| Scheduler slices of 0.3 to 1 ms (`sched_setattr`) | Scan p99 14/23/32/40 ms against 13/22/38/39 |
| A closed-loop gap of 2 ms instead of 0.5 ms | 3 to 4% more inserts/s at 200 and 1,000 writers, for up to 17% more CPU time per insert |

## A sequential writer after a bulk load

About a second after a bulk load, one client's sequential puts took 8 ms instead of 0.8 in 8 of 24 runs (188c9a8 and 8f8798c).
It happens every time if the client pauses over 0.5 ms between puts, as any HTTP or interpreted caller may, since it is then
not marked as closed-loop. Three estimates outlast the load:

| Estimate | Why it stays high | Wait |
|---|---|---|
| Median latency of a round | It had no upper bound, and falls by 20 µs per round | An interval of 8 ms |
| Request rate | One put per 8 ms is just the 125 requests/s that keep that interval | The same |
| Throughput of the log | It decays from 100 MiB/s with a time constant of 1 s | Up to 4 ms before each sync |

Faster decay would only shorten the effect. Waiting is useless whenever no second write can arrive, so both waits now
require that two writes overlapped on the node in the last 32 ms. The median is also capped at 3.5 ms.

Median ms of sequential HTTP puts, 0.6 ms apart, in the third half second after loading 500,000 records. Alternating local runs:

| Build | Each run | 77c267b beside it |
|---|---|---|
| Only the interval fixed | 8.2, 6.6, 7.2 | 7.6, 6.7, 7.2 |
| **The sync delay too** | 1.9, 1.2, 1.3 | 6.1, 8.0, 6.7 |

The wrong guess was that the interval was the whole cause. The leader's and the follower's sync delays alone kept the puts
as slow, which showed as a request time of 6 ms beside a sync time of under 2.

## One batching rule

The pacer had thresholds on the request rate and on the latency of a round, the log had its own delay, and a client held frames to share packets. On
faster VMs no threshold was reached at 500 inserts/s: 1.2 syncs per insert took 20 of a machine's 51 points. The interval is now a multiple of the busy
fraction times the latency of a round. The earlier objection, that CPU time misses the tunnel, ended with [the load signal](load-control.md#the-signal).

| 500 inserts/s per server | Median busy | Syncs per insert | Packets per insert | Insert p99, ms |
|---|---|---|---|---|
| 30 VMs, three alternations: 0.4.0's rules | 51% | 1.2 | 6.8 | 22 |
| A multiple of 8 | 40% | 0.58 | 5.4 | 46 |
| A fixed 16 ms | 37% | 0.38 | 4.8 | |
| Fleet model, 12 servers: 0.4.0's rules | 55% | | | 25 |
| A multiple of 8 | 44% | | | 39 |

The third row led to a multiple of 12. A fixed interval would also delay the writers of an idle node.

Deleting the sync delay cost nothing that we could measure. Six local one-core nodes at 30,000 inserts/s, alternately, with a multiple of 8:

| | Server CPU per insert, µs | Syncs per 1,000 inserts | Insert p99, ms |
|---|---|---|---|
| Old pacer and sync delay | 48.8, 50.0, 53.0 | 33, 33, 32 | 54, 72, 38 |
| One rule | 51.9, 48.0, 48.3 | 47, 31, 37 | 38, 42, 38 |

Packet sharing began at 64 pending calls on a connection. A client now combines its queued writes into at most eight requests per group, so it no longer ran.

With 2,000 closed-loop writers on three saturated nodes, syncs rose from 5 to 16 per 1,000 inserts. Their rounds now wait for half of a round's latency plus the loop's
queue delay, instead of 1 ms. That left this case unchanged (27 and 29 µs per insert, against 26.5 and 28.4 for 0.4.0), and took batches of 100 from 8.4 to 9.6 syncs per 1,000 records to 5.2 to 5.7.

## Full rounds

A round of 28 KiB used to count as closed-loop, so that a write of the smallest credit did not wait. But 19,000 small inserts a second reach that size in 6 ms, so a node
under the whole load made about 330 syncs a second. Now only a request of over 4 KiB shortens a round, and it makes about 125. `bench/full_load.py` on an idle
32-core machine, alternately:

| | Server cores | Insert p99, ms | Scan p99 of the largest class, ms |
|---|---|---|---|
| 28 KiB | 13.7, 14.4, 13.8, 13.8 | 614, 1,467, 257, 346 | 53, 78, 45, 50 |
| **A large request** | 13.6, 14.1, 12.7, 13.2 | 1,382, 930, 524, 438 | 68, 62, 51, 47 |

It saves 4% of the CPU time and a constant. Inserts wait longer for their round, and their p99 was higher in three of the four pairs. The load generator was saturated in the first two pairs, and its clients
refused 13,000 to 25,000 inserts in three of those four runs. In eight seeds of the fleet model's `busiest-route-small`, 45,000 inserts failed with it and 49,000 without.

Two or three times the interval for closed-loop rounds showed no gain: 29 to 40 µs per unbatched insert, and a lower rate of batches.

## Short rounds with CPU time to spare

On a shared core a round takes about 4 ms, so the rule reached its 32 ms on a node that was half idle, and an insert took 27 ms. The interval is now at most 8 ms from when the busy fraction falls
below 45% until it exceeds 60%. Short rounds add up to 12 points, so one threshold would oscillate. Earlier runs with a fixed 4 ms on nodes that were already 60% busy had raised the largest scans' p99 from 13-29 to 23-46 ms.

`bench/full_load.py --percents 30 50` with 9 s per step, on an idle 32-core machine. f933009 / 6f1ac50a, alternately; the second also has the next section's change. Times are in ms.

| Load | Insert p50 | Insert p99 | Scan p99 up to 100 records | Scan p99 of 10,001 to 40,000 | Server cores of 16 |
|---|---|---|---|---|---|
| 30% | 18.4, 13.4, 12.2 / 8.5, 8.5, 8.2 | 40, 35, 26 / 22, 18, 14 | 5.5, 4.1, 3.0 / 5.7, 4.2, 3.6 | 12.7, 11.0, 11.9 / 20.4, 12.4, 12.2 | 5.9, 5.6, 5.4 / 6.4, 6.4, 6.1 |
| 50% | 30.9, 26.9, 26.3 / 13.4, 12.4, 11.7 | 52, 44, 44 / 42, 40, 38 | 8.5, 5.8, 5.5 / 6.5, 5.6, 5.4 | 22.5, 15.1, 16.7 / 15.7, 14.5, 15.4 | 7.4, 7.0, 7.1 / 8.1, 8.0, 7.5 |

It costs 6 to 14% more CPU time. Scans are no slower at 50%. At 30% their p99 was higher in all three pairs, mostly by under 1.5 ms.

The first version judged by the busy fraction alone. On 100 one-core VMs it then ended a run at 3,024 packets/s per server, against 2,747 before. Both figures were still falling after the cold start, so they prove little.
But a short round there carries four inserts, and costs more packets than they do. Short rounds therefore also need 3,000 requests/s, which every node of the table's runs had on average. **Such VMs keep their insert p50 of 25 ms.**

## Packets and syncs of a small server

Twelve local servers with 500 inserts/s each, 1,200 `any-route` writers and rounds of 32 ms. A packet socket counted 2,145 packets per server and second, or 4.3 per insert:

| Packets | Per second |
|---|---|
| Requests and replies | 1,004 |
| The clients' pure acknowledgments, which no request follows in time | 522 |
| The server's pure acknowledgments to clients | 17 |
| Raft messages | 386 |
| Pure acknowledgments between nodes | 114 |
| Scans, gossip, leases and the index | About 100 |

The wrong guess was that commit notifications and heartbeats could be merged: the commit index already travels with the next entry, and acknowledged entries replace heartbeats. The VMs had 6.7 packets per insert.
By arithmetic, 0.8 of the difference are relayed batches of two requests, and 0.4 are new connections. The loss of a zone raises a survivor's packets 1.4 to 1.55 times, as it does its share of the inserts.

| Change | By itself, one run each | Kept |
|---|---|---|
| The slower follower's batch leaves with the first round after a tick, instead of at the tick | 104 to 86 syncs per server and second, and the same packets | Yes. An uncommitted entry still leaves at the tick |
| A longest interval of 24 or 16 ms, so that a reply precedes the kernel's delayed acknowledgment at 40 ms | At 12,000 inserts/s per node, the server's pure acknowledgments fell from 3,154/s to 977 and 716. CPU time per insert rose from 40.5 µs to 41.1 and 42.5 | No |
| Clearing `TCP_QUICKACK` after a late reply, since the kernel then acknowledges the next request at once | Not built. If a share p of the replies is late, it saves p(1 - p) packets: an estimated 2% on the VMs | No |
