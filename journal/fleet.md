# What separate machines showed

Loopback hides the cost of a packet, the first packet to a peer, and the loss of unsynced writes. We ran
10 to 600 one-core virtual machines in two attempts. The first failed 26% of the inserts at 600 servers.
The second started by measuring the machines, used 551 core-hours, and still failed 7.5%. The
tables are in [fleet-early-results.md](fleet-early-results.md), and later runs in [fleet-benchmark.md](fleet-benchmark.md).

Every figure is from one run. Machines differ in speed by a factor of two, and each new cluster puts its
busiest group on different ones, so a p99 difference under about 1.3x is unresolved. Four scan figures
separated by slashes are the p99 of the four size classes, in ms.

## First attempt

### The network costs more than the store

We expected 500 inserts/s per server to leave a core nearly idle. On 10 servers rpstore used 20% of the
core and the machine was 87% busy, including 19% steal time; the tunnel that carries the traffic runs
on the same core. Insert p99 was 49 ms with a 3 ms round trip. On 100 servers, a fifth of that load per
server gave 43% and 27 ms.

Considered: send appends at once to one follower, and every 20 ms to the other, to save packets. Not
built: a lagging follower also delays its read barriers, and there was no time to validate it.

### Congestion collapse in the client

The first 100-server run offered 50,000 inserts/s from four client machines, and 71% failed. Three of
the machines did not recover. Once replies were slow, their writers retried and polled other replicas
for a new leader: 7 to 11 messages per insert. That opened sockets to more nodes, reached the limit of
20,000 descriptors, and kept each machine's tunnel at 99% of a core. The shards reported no wrong
answer, but their reports were not merged, so that run's check is incomplete.

| Change | Messages per offered insert | Failed inserts |
|---|---|---|
| 4 client machines, 100 servers | 7-11 on three machines, 1.4 on the fourth | 71% |
| 16 client machines, same build, new dataset | 1.6 | 8.2% |
| Per-group congestion window, timeouts that follow the median latency, and a budget for polls; 64 client machines, 600 servers, six times the load | 1.06 | 26% |

The last row changes several things at once, so it gives no change's own gain. It shows only that a
deeper overload no longer multiplied the writers' traffic: 1.86 million of the 2.14 million failures
were refusals, and the sampled ones were never sent.

### The busiest route

Wrong guess: the busiest route failed at roughly 4,000 inserts/s on 100 servers, so we chose 20,000
inserts/s (1,600 on that route) as a safe load for the faults at 600. Still 7.4% failed. That run also
had 5,000 writers in place of 833, and 300 scans/s drawn by the same popularity. We did not separate
these causes, and the report has no count of errors by route. The evidence is the failed share, the
sampled scan errors (the first route), and one machine at 100% beside a median of 31%.

### Problems that this attempt left open

- **Scan hedges under overload.** About 50,000 scans sent 98,363 hedges at the full load. The hedges
  probably add load to the replicas that are already slow.
- **Bucket churn.** In ten minutes 600 servers made 13,880 splits, 11,977 merges and 28,661 handoffs for
  some 23 million records. The count fell from 4,754 to 1,904 buckets in 46 idle seconds, so each
  pause in the load undoes much of the spreading.
- **False suspicion in `status`.** Four seconds after `init` it counted 147 of 600 nodes as down. Its
  2 s limit is short for a network that delays the first packet to each peer. Later it counted all 600.
- **Preload does not scale.** 171,000 records/s on 10 servers, 355,000 on 100, and under 150,000 from
  one bucket on 600. A batch waits for its slowest group, which may be the cause. The plan of
  500 million records became 15 million.

### Mistakes in the procedure

- A 100 s limit ended the 600-server preload when 2 of 64 shards had finished. Repeating it took 42 s.
- Partitions took 8-20 s each to apply at that size, which pushed the zone failure past the end of the
  inserts. Leave 30 s per fault.
- Starting 664 machines took seven minutes, which left eleven for all the runs.

## Second attempt

### What a one-core machine pays

`tcp_floor`, with 250-byte requests over 1,200 connections to one server:

| Requests/s | Packets/s | Machine busy | p50 |
|---|---|---|---|
| 500 | 1,500 | 21% | 1.9 ms |
| 2,000 | 6,000 | 56% | 1.8 ms |
| 5,000 | 15,000 | 81% | 3.9 ms |
| 10,000 | 34,000 | 100% | 96 ms |
| 24,000 offered, about 12,000 answered | 36,000 | 100% | |

- An isolated packet costs about 140 µs, and one that shares a wake-up of the tunnel about 30 µs.
- A request on a sparse connection is three packets: the client's acknowledgment has no data to join.
- A 4 KiB write and `fdatasync` costs about 400 µs of CPU. `O_DIRECT | O_DSYNC` was no cheaper.
- 2.5 MB takes 29-40 ms from one server and 14-22 ms from three (medians of four clients), and 22-34 ms
  from three new connections. Connections that had idled for a second were no slower.
- CUBIC in place of BBR, and a 4 MB `SO_RCVBUF`, gained nothing. The guess that the occasional 200 ms
  transfers were receive-buffer drops was wrong: the client counted none.

So no program can answer the busiest route's 24,000 requests/s on one such machine, and
[relays](write-relays.md) are a necessity. The first probe closed each connection after its last request,
which doubled the packets that it appeared to need.

### The tail comes from the host's CPU quota

With fewer packets per insert the servers were only 63% busy, yet the p99 of a plain TCP round trip to
them was 20 ms. A real-time process that slept 5 ms at a time showed why: it woke 6-23 ms late about 1.6
times a second, and always at the same offset in a 100 ms period. The host allows a machine 100 ms of CPU
per period and charges its own I/O work to that quota. It reported 88% where the guest saw 63%. Priorities
inside the guest cannot help. Only fewer packets, syncs and bytes can.

30 servers (12 in the first row) at 500 inserts/s each:

| Build | Busy | Packets per insert | Syncs per insert | Insert p50/p99 | Scan p99 |
|---|---|---|---|---|---|
| First attempt's | 82% | 11.5 | 1.05 | 10/54 | 59/72/131/165 |
| [Shared connections, a batched second follower, 4 ms rounds](replication-rounds.md); relays | 67% | 6.8 | 1.01 | 8.9/51 | 33/51/153/270 |
| And reads in one round trip, with earlier stripes (the base of the rows below) | 64% | 6.9 | 0.98 | 9.0/45 | 26/42/71/87 |
| The leader's own sync waits 2 ms for a follower's | 61% | 6.9 | 0.75 | 9.2/38 | 28/42/75/93 |
| That, and one led group per node in place of two | 62% | 6.8 | 0.78 | 8.5/35 | 21/31/63/62 |
| 8 ms rounds, and every sync waits 1.5 ms | 47% | 5.4 | 0.40 | 12.7/32 | 17/28/53/52 |
| Later build: **8 ms rounds alone (chosen)** | 49% | 5.4 | 0.62 | 10.8/36 | 19/34/54/72 |
| Later build: 8 ms, and the 1.5 ms wait | 47% | 5.2 | 0.41 | 12.2/35 | 18/30/64/95 |
| Later build: 16 ms, and the wait | 41% | 4.6 | 0.28 | 17.4/37 | 17/29/81/61 |

The largest class has about 45 samples here. Longer rounds raise the median insert latency and lower its
p99. They also put a 15 ms insert p99 out of reach, but no shorter interval came closer to it.

A third comparison of the sync wait (2 ms, same data) gave 18/29/59/70 against 20/33/65/97, 2 ms more on
the median insert, and no change in the host's figure. We left it out.

The first pacer raised its interval one doubling at a time, each only if requests would then share
rounds. A node below 500 requests/s never passed the first step. A unit test found that; the runs above
had forced the interval.

### The busiest route

One route with 24,000 inserts/s from 900 writers, on 30 servers:

| Build | Tail scans/s | Leader busy | Insert p50/p99 | Scan p99 |
|---|---|---|---|---|
| Relays | 0 | 97% | 30/119 | |
| And 8 ms rounds, mimalloc, cached leaf encodings | 100 | 98% | 77/374 | 163/267/590/857 |
| And scans that avoid a busy leader, cheaper applies, balanced relays | 100 | 65% | 30/85 | 45/57/150/126 |
| **And 1.5 ms between batches per relay (chosen)** | 100 | 53% | 36/62 | 29/31/97/88 |
| That, with mimalloc never decommitting | 100 | 63% | 38/81 | 31/35/81/73 |
| That, with 3 ms per relay | 100 | 76% | 75/447 | 78/105/228/334 |

The last row is spoiled: its group changed leader and the tail moved during the run.

- **A relay that sends as soon as it is answered fills any spare capacity of the leader** with smaller
  batches. The interval cut them from 1,410 to 670 a second.
- **Wrong guess: bytes.** The leader moved 24 MB/s, so we planned to compress log entries. But a follower
  moved 15 MB/s for 10% of a core in the tunnel, and a relay 2 MB/s for 20%. Packets dominate. Not built.
- **Moving a hot tail or its leadership stalled its writers** for up to 2.4 s. The followers shed their
  own leaderships because they were hot, and the balancer then evened the counts by moving the hot group.
  A hot group now keeps its leader.
- **Overload removed the relays.** The number of relays follows the pending requests. A group that refuses
  requests at once has none pending, so after the loss of a zone one leader went from 32 relays to none and
  back four times in three seconds. Relays now stay for 2 s after a refusal or a fall in traffic.
- **Polls saturated the followers.** Once a write was 250 ms old, each of 900 clients asked a follower for
  a new leader up to 20 times a second, which delayed the commits further. Polling less often broke
  the failover test (1.5 s stall). The follower now says whether it hears the leader, and only then does
  a relayed client poll less.
- **A route that suddenly became the hottest found no relays.** Other groups held them all, and a leader
  dropped every relay that reported itself busy: at 10,000 requests/s one had between zero and five. A
  busy relay now stays until a free one can replace it. A step from 500 to 18,000 inserts/s on 100
  servers then refused 2,734 inserts within 4 s. The run before the change has server logs only.

The last three changes were not timed separately.

### The largest scans

50,000 records of history, 21 scans/s from 7 four-core clients, 30 otherwise quiet servers, about 320
samples per row. Each row changes one thing. The variants were throwaway patches of a line or two.
Plain TCP moved 2.25 MB from three servers in 25-31 ms (p50) in these runs.

| Variant | Sent per server, MB/s | p50 | p99 |
|---|---|---|---|
| Column codec, three stripes, merged and decoded in parallel by the client | 2.2 | 38 | 72 |
| zstd level 1 | 3.1 | 49 | 112 |
| LZ4 | 5.3 | 58 | 119 |
| No compression | 8.3 | 75 | 187 |
| One stream | 2.3 | 41 | 99 |
| Merged by the server, and sent with LZ4 | 4.5 | 72 | 173 |
| Decoded on the client's I/O thread | 2.4 | 41 | 86 |
| First reply of 256 KiB in place of 768 KiB | 2.6 | 30 | 75 |

Bytes decide. Striping gained less than for plain TCP because the stripes start only after the first
reply, hence the last row. zstd levels and dictionaries, and streaming during the barrier, were
[compared later](scan-variants.md).

### Preload

| Build | Servers | Records | Time |
|---|---|---|---|
| First attempt's | 12 | 3M | 14 s |
| [Streams in key order](preload.md) | 30 | 25M | 92 s, of which 60 s with one leader saturated and the rest idle |
| And [balancing by node load](node-load.md) | 30 | 25M | 36 s |
| Final | 100 | 83M | 45 s |
| Final | 600 | 500M | 56 s |

### 600 servers

We rehearsed the six hottest routes of the full load on 100 servers (59,000 inserts/s). A cold start
refused inserts for 4 s and then recovered. **The guess that 600 servers would recover likewise was wrong.**

| Run | Shards | Inserts/s carried | Failed inserts | Failed scans |
|---|---|---|---|---|
| First, 160 s | 64 | 250,000 | 17% | 1.3% |
| Second, the 60 s before its faults | 192 | 277,000 | 7.5% | 0.02% |

In the first run the client processes reached their limit of 20,000 descriptors. We had extrapolated 9,000
connections per machine from 100 servers.

In the second, the busiest route stayed overloaded from the first second to the last, also after another
route took its rank. The evidence, from the minute before the faults:

| Machines | Busy | Packets received/s | Forwards/s |
|---|---|---|---|
| The busiest leader, with 14,500 writes/s | 100% | 4,600 | 31 |
| Three that led no writes | 100% | 7,100-7,700 | 2,300-3,000 |
| Four more | 99-100% | 3,800-5,700 | 8-1,700 |
| The second busiest leader, with 12,100 writes/s | 64% | 1,900 | 65 |
| The median | 64% | 1,700 | 85 |

Servers forwarded 76,000 requests a second, against about 400 on 100 servers. A healthy relayed leader
receives 800-1,300 packets a second, so many of this one's clients were not using their relays.

Our hypothesis, which we had no time to test: a client learns the owner and its relay only from a reply
that comes back through the overloaded nodes. After a timeout it tries other nodes, which forward to the
three holders of the route's index page (probably the second row), and those to the owner. So timeouts
produce the traffic that causes timeouts. The delay of first packets, absent at 100 servers, made the cold
start deep enough to enter that state. Things to try, in this order:

1. Redirect writes and polls for a hot range, as scans are, and name a relay in the redirect.
2. Let any node answer from a recent IAM for a hot range, so that its page holders are not asked.
3. Keep a relayed client on its relays for the whole timeout, and let the relay find the new leader.

The hypothesis was right but incomplete: see [hot-route-recovery.md](hot-route-recovery.md).

Also unexplained: 10% of scans failed while a zone was down, most of them on the two busiest routes. On 30
servers the same fault failed no request.

### Mistakes in the procedure

- One 100-server cluster was released before its client reports had been copied.
- Every failed insert is "unresolved" in each other shard that scans it. The first 600-server run had
  3.4 million such entries in the one report that we counted, too many to copy, so **its check for missing
  records of other shards was never completed**. It is not counted in the documented checks, though the
  read-back covers its records. For the second run, each client machine merged its own reports with
  the other shards' lists of failed inserts. All 64 merges found no violation.
- Five minutes of the 600-server cluster went to that problem and to the descriptor limit. They cost the
  run with small buckets, a second `verify`, and a reading of the host's CPU figure under load.

## Ten servers again

Build e531b30, one cluster, 9.6 core-hours. The machines were other ones than before, and their network was faster
(2.25 MB from three idle servers: p50 11 against 15 ms), so the differences are not the build's own gain.

| | 4419c0a | e531b30 |
|---|---|---|
| Insert p50/p99 | 7.1/28 | 5.6/18 |
| Scan p99 | 11/19/52/65 (31 s) | 12/17/38/43 (420 s) |
| Worst 10 s of pooled scan p99 with one machine failing | 33 to 60 | 29 to 53 |
| Failed scans; inserts when all lose power (the outages were not equally timed) | 50; 9,235 | 0; 234 |

New was a partial one-way partition around a server that keeps its quorums. No request failed, but insert p99 stayed
at about one attempt timeout for its whole length. By reading, a client forgets after 3 s that the leader is
unreachable, and tries it again. It now [probes the leader instead](failover.md#a-leader-that-only-the-client-cannot-reach).

A mistake in the procedure: the faults were scheduled before the load had started. One client machine's command began
34 s after its start time, and a `sleep` in the wrong place blocked the other, so only the history client saw the first
pass. We replaced the destroyed machine, started the load first and repeated the faults on the same data.
