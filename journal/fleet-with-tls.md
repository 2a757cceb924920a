# The fleet with TLS, against a probe

## Questions that one machine cannot answer

1. On 100 one-core machines with all 5,000 writers and TLS, where does the time of a scan go before the work on stalls, congestion and placement? On loopback a packet is ten times cheaper, no host quota stalls a node, and 500,000 connections do not fit beside the servers.
2. Does the membership lease hold on such machines, through the cold start and the loss of a zone?
3. After that work, how far is each size class from the best probe strategy in the same seconds?

## Method

`bench/run_fleet.py` with the scenario `all-writers`: 100 one-core virtual servers, 50,000 inserts and 333 scans a second, 5,000 writers, TLS.
Twenty writer and six dispatcher machines have four cores each. Of 32 candidates, `bench/measure_machine.py` chose the six fastest as dispatchers before the run, and the six slowest were left out.
No server was left out. The round trip is 2 ms. All traffic passes through a tunnel process on the same core, and the hosts are shared, so speeds vary up to twofold.
Times are in ms, and four figures are the four scan size classes. Each column is one run.

**The limit** of a scan is the best strategy of `tcp_floor compare`, which runs on the dispatchers in the same seconds: 5 KB or 2.6 MB over warm, plain TCP connections, with no look-up, barrier or decoding.
It takes one sample at a time, so it misses the stalls of its own machine between samples, which a scan's latency includes. The limit of an insert is two round trips and a sync: 5 ms.

## Before: where the time went (feca2533)

| `any-route`, 80 steady seconds | Typical | Limit | Slowest 1% from | Limit |
|---|---|---|---|---|
| Scan of up to 100 records | 3.9 | 2.2 | 69 | 21 |
| Scan of 40,001 to 50,000 | 22 | 13 | 215 | 66 |
| Insert | 25 | 5 | 206 | |

| Mean per scan | Total | Transfer | Abandoned requests | Barrier | Server's queue | Look-up | Client's queue | Decode | Disk |
|---|---|---|---|---|---|---|---|---|---|
| Up to 100, typical | 3.8 | 2.7 | 0 | 0.3 | 0.3 | 0 | 0.1 | 0.1 | 0.1 |
| Up to 100, slowest 1% | 106 | 25 | 38 | 15 | 7 | 10 | 4 | 1 | 0.1 |
| Largest, typical | 22 | 18 | 0.9 | 0.7 | 0.4 | 0.3 | 0.2 | 1.4 | 0.3 |
| Largest, slowest 1% | 242 | 121 | 47 | 50 | 4 | 1 | 12 | 6 | 0.6 |

| % of the time: median / 90th percentile / busiest machine | Busy | Of that in rpstore | User | Kernel | Stolen by the host | Waiting for the disk |
|---|---|---|---|---|---|---|
| Servers | 51 / 61 / 78 | 17 / 20 / 24 | 16 / 20 / 25 | 30 / 37 / 40 | 3.5 / 12 / 45 | 1.3 / 2.3 / 3.6 |
| Writers | 43 / 51 / 61 | 18 / 21 / 22 | 13 / 15 / 16 | 20 / 22 / 23 | 7.5 / 16 / 34 | 0 |
| Dispatchers | 16 / 34 / 34 | 4 / 4.5 / 4.5 | 3.4 / 3.8 / 3.8 | 6.8 / 7.9 / 7.9 | 5.1 / 23 / 23 | 0 |

Half, 90% and all of the client machines had loaded their part of 20 million records after 14, 15 and 15 s, and read back 34 million after 1.9, 2.1 and 2.6 s. Neither has a long tail.

**Machines mostly waited, for the one that its host was slowing.** Contention comes in episodes: a machine loses 40 to 70% of its time for 10 to 60 s, and is then saturated at its ordinary load.
A real-time process on 20 servers woke over 10 ms late 0.43 times a second, but over 30 ms late only 8 times in all, and at most 59 ms.
A wrong guess was that queue delays of over 500 ms meant a blocked event loop. They were on three servers, and at least the worst was in such an episode.

The rest of that run:

- The cold start lasted 20 s, and failed 143,102 inserts and 262 scans. Its clients had seeds without the cluster id; later runs have the id.
- A writer machine without CPU and one limited to 5 Mbit/s, for 10 s, failed 12,208 inserts.
- Steady load made 233 handoffs and 37 leadership transfers, but only 2 elections. 6.2% of the scans and 3.4% of the inserts were forwarded.
- A zone that crashed for 18 s failed no request, and one that paused for 16 s two inserts. No answer was wrong, and the read-back was complete.

## The cold start

Further question: which changes shorten the cold start, in which 500,000 TLS connections are opened under the full load? It is a collapse of saturated machines, whose cost per packet neither loopback nor the fleet model has.

`any-route`, one run each. Rows of one letter ran on the same machines; the clients of A compressed about 150 MB/s, of B and C 100, and of D 115.

| Machines | Build | Failed inserts | Failed scans | Seconds until the median server was under 60% busy | Scan p99 in seconds 20 to 100 | Probe p99 |
|---|---|---|---|---|---|---|
| A | Before | 143,119 | 262 | 30 | 69 / 80 / 134 / 215 | 21 / 66 |
| B | Before | 329,453 | 961 | 70 | 405 / 513 / 930 / 1,112 | 31 / 90 |
| B | Handshakes at low priority, and relays meanwhile (c04ffbc0) | 429,440 | 484 | Over 110 | 912 / 949 / 1,685 / 2,013 | 40 / 82 |
| C | A connection opens with the write that needs it, in six packets (e740a373) | 87,884 | 327 | 70 | 176 / 195 / 272 / 352 | 23 / 63 |
| D | **And sessions are resumed across nodes (2304179e)** | 890 | 0 | 30 | 30 / 37 / 78 / 62 | 11 / 32 |
| D | And a client with a ticket never relays a first write (7bf4f585), since reverted | 63,020 | 5 | 30 | 57 / 69 / 116 / 153 | 30 / 89 |

The builds also differ in hedging and placement. The hosts became noisier during the last run, as its probe shows.

- **Protecting the load from the handshakes prolonged the collapse.** A write without a connection was relayed, which costs the servers six more packets each time, so the handshakes that would end the relaying never got CPU time: 72% of the writes were relayed.
- **In the collapse, rpstore's own loop is a quarter of a server's time.** On C, a profile of seconds 3 to 13 had 44% in the tunnel, 22% in full handshakes at about 1.7 ms each, and 25% in the loop.
- **A mistake in the procedure:** the second run was on slower machines than the first, and could not be judged until the old build had run on them too.

## 408 servers

Question: do the results of 100 servers hold on 600, with six times the load on the busiest route, three million connections, and a network that delays the first packet to each peer? And does `node confirm-disks` restore every range, with no acknowledged write lost, after a real loss of unsynced data on all servers?

Only 500 machines were available, so 408 servers ran `whole-load` in proportion, on build 4fa94378: 204,000 inserts and 1,360 scans a second. Of 92 client machines, the 17 fastest were dispatchers,
69 writers, and the six slowest were left out. [The manual](../docs/performance.md#408-servers) has the figures. **The results did not hold.**

| `depots`, 50 steady seconds | Typical | Limit | Slowest 1% from | The same without the busiest route | Limit |
|---|---|---|---|---|---|
| Scan of up to 100 records | 4.3 | 2.4 | Failed | 64 | 19 |
| Scan of 40,001 to 50,000 | 26 | 17 | Failed | 367 | 54 |
| Insert | 37 | 5 | Failed | | |

| Mean per successful scan | Total | Transfer | Abandoned requests | Barrier | Server's queue | Look-up | Client's queue | Decode | Disk | Groups |
|---|---|---|---|---|---|---|---|---|---|---|
| Up to 100, typical | 4.2 | 2.8 | 0 | 0.4 | 0.4 | 0 | 0.1 | 0.1 | 0.2 | 1.2 |
| Up to 100, slowest 1% | 2,633 | 178 | 2,067 | 274 | 10 | 102 | 0.2 | 0.3 | 0.5 | 8.5 |
| Largest, typical | 24 | 18 | 3.1 | 0.8 | 0.4 | 0 | 0.1 | 1.5 | 0.3 | 2.4 |
| Largest, slowest 1% | 3,837 | 251 | 3,113 | 247 | 10 | 212 | 0.1 | 2.9 | 0.6 | 10 |

| % of the time: median / 90th percentile / busiest machine | Busy | Of that in rpstore | User | Kernel | Stolen by the host | Waiting for the disk |
|---|---|---|---|---|---|---|
| Servers | 57 / 72 / 102 | 14 / 17 / 28 | 15 / 19 / 34 | 37 / 45 / 50 | 4.4 / 12 / 62 | 1.1 / 2.1 / 4.2 |
| Writers | 43 / 55 / 81 | 16 / 17 / 19 | 12 / 13 / 15 | 25 / 26 / 26 | 5.2 / 21 / 59 | 0 |
| Dispatchers | 20 / 34 / 41 | 6.8 / 7.9 / 8.1 | 6.3 / 7.2 / 7.2 | 12 / 14 / 14 | 1.5 / 15 / 20 | 0 |

Half, 90% and all of the client machines had loaded their part of 102 million records after 37, 41 and 42 s, and read back 160 million after 3.0, 3.5 and 4.3 s.

**The last ones waited for three servers.** Those were the slowest node of 311 of the 400 slowest scans. They were 99 to 102% busy in the steady load, while the median server was at 57%, and recovered only when the load ended.
A scan of the busiest route's tail needs all of its ten or so groups, so one such group fails it: that route had 5,784 of the 6,050 failed scans.

- Two of the three completed one or two syncs a second and almost no write, served about 60 scan requests a second, and yet handled 5,000 to 7,000 packets a second.
  The tunnel has a higher priority than rpstore, so arriving packets can starve the process that should answer them.
- Their metrics do not say what those packets were. The guess is the resends and leader polls of 3,400 writers, and the retries of scans, of which the slowest made 15 to 20 requests each.
- Placement did not free them. One of the three made one handoff, whose freeze lasted 14.5 s, and the others none.
- `any-route` had the same symptom on more servers, on the route that became the busiest during its cold start. A zone's crash then failed 688,953 inserts.
- **A mistake in the procedure:** the servers' logs lay on the disks that later lost their unsynced writes, so the three servers' lines of that phase are gone.

The power loss went as designed. `status` named the command, which restored 44 groups in 1.2 s. Two others kept waiting until the eight late machines returned, and 20 s later `status` showed no problem.
`status` took 0.5 to 1.6 s, and `config set retention` 2.8 s.

## The busiest routes, before and after

Question: is that lasting saturation new, or does the build from before this work have it too with TLS? The fleet model fails more inserts on a hot route than it did, but its seeds are too chaotic to decide.

75 servers ran 20 routes at 59,000 inserts and 400 scans a second from 3,400 `any-route` writers, so that the busiest route had about the 16,000 inserts a second that it has on 408. No client was left out. One run each, on the same machines:

| Build | Failed inserts; scans | Scan p99 in seconds 20 to 70 | Of the busiest route | Insert p50; p99 | Median server busy | Probe p99 |
|---|---|---|---|---|---|---|
| Before (feca2533) | 161,560; 361 | 99 / 101 / 173 / 252 | 107 / 103 / 150 / 252 | 71; 513 | 77% | 15 / 42 |
| After (4fa94378) | 2; 0 | 119 / 103 / 139 / 156 | 180 / 173 / 215 / 202 | 65; 651 | 64% | 14 / 41 |

Neither build stayed saturated, so **the question is open.** The hot route's rate alone does not cause that state. What this run lacks is the delay of first packets in a larger network, 44,000 routes,
and enough servers to include some that their hosts slow down for minutes.

The next things to try are a count of received messages by type on each server, so that the packets of a saturated one can be named, and a way to move a group's data off servers that are too busy to complete a handoff.
