# What separate machines showed

Loopback hides the cost of a packet, the first packet to a peer, and the loss of unsynced writes. We ran
10, 100 and 600 one-core virtual machines, for 284 core-hours in all. The tables are in
[docs/fleet.md](../docs/fleet.md). Every figure is from one run.

## The network costs more than the store

We expected 500 inserts/s per server to leave a core nearly idle. On 10 servers rpstore used 20% of the
core and the machine was 87% busy, including 19% steal time; the tunnel that carries the traffic runs
on the same core. Insert p99 was 49 ms with a 3 ms round trip. On 100 servers, a fifth of that load per
server gave 43% and 27 ms.

Considered: send appends at once to one follower, and every 20 ms to the other, to save packets. Not
built: a lagging follower also delays its read barriers, and there was no time to validate it.

## Congestion collapse in the client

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

## The busiest route

Wrong guess: the busiest route failed at roughly 4,000 inserts/s on 100 servers, so we chose 20,000
inserts/s (1,600 on that route) as a safe load for the faults at 600. Still 7.4% failed. That run also
had 5,000 writers in place of 833, and 300 scans/s drawn by the same popularity. We did not separate
these causes, and the report has no count of errors by route. The evidence is the failed share, the
sampled scan errors (the first route), and one machine at 100% beside a median of 31%.

## Open problems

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

## Mistakes in the procedure

- A 100 s limit ended the 600-server preload when 2 of 64 shards had finished. Repeating it took 42 s.
- Partitions took 8-20 s each to apply at that size, which pushed the zone failure past the end of the
  inserts. Leave 30 s per fault.
- Starting 664 machines took seven minutes, which left eleven for all the runs.
