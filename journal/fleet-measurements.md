# What each change gained on the fleet

Runs of [the fleet benchmark](fleet-benchmark.md) against its reference commit, in the order in which they were made. Four figures with slashes
are the four scan size classes, in ms.

## The largest scans and the cost per machine

30 servers at 500 inserts/s each (`any-route`), and 15 scans of 50,000 records a second. Each row is the median of three alternating runs
of about 680 scans on the same machines, except the last, which is one run of a throwaway patch.

| Build | Scan p50 | p99 (worst run) | Plain TCP's p99 | Median server busy | Packets; syncs per insert | Insert p99 |
|---|---|---|---|---|---|---|
| Reference | 17 | 47 (60) | 52 | 51% | 6.8; 1.2 | 22 |
| The rewritten scan client (fccfed8) | 17 | 52 (53) | 50 | 51% | 6.6; 1.1 | 29 |
| And the single batching rule (59d175f) | 18 | 52 (55) | 71 | 40% | 5.4; 0.58 | 46 |
| fccfed8 with fixed rounds of 16 ms | 17 | 38 | 76 | 37% | 4.8; 0.38 | 36 |

The reference's pacer chose its longest interval only when a round took over 2.5 ms. These hosts were faster than those for which
that threshold was chosen, so it never engaged. The scans are at plain TCP's p99 in every row.

Five variants of the scan client then alternated four times on one cluster, with about 2,200 scans each:

| Variant | p50 / p90 / p99 | p99 of each round | Messages per scan |
|---|---|---|---|
| Stripes of 480 KiB, two pending per replica, a term check to both followers | 17 / 29 / 53 | 31, 33, 38, 65 | 16 |
| A term check to one follower, and stripes to any | 17 / 26 / 41 | 35, 35, 31, 47 | 12 |
| 240 KiB, three pending | 16 / 26 / 45 | 30, 34, 31, 57 | 25 |
| 160 KiB, two pending | 19 / 30 / 51 | 48, 31, 56, 45 | 34 |
| Earlier hedges, four times as many | 18 / 28 / 49 | 37, 57, 52, 46 | 16 |

No variant differs from the first by more than the noise on evenly loaded machines.

## Overload

60 servers, 1,000 `any-route` writers and 200 scans/s. The insert rate rises from 60,000 to 600,000/s for 10 s.

### Pacing by group does not limit a node's requests

The first design (03f5600) raised the goodput from 369,000 to 456,000/s, but made the scans slower: 545 / 513 / 1,438 / 1,556. It also left
555,000 inserts with an unknown outcome, against 3,000. A sustained overload showed why. 87% of the replies carried `retry_after`, yet each server
still received 4,800 requests a second, of two records each. The machine was 100% busy and gave the event loop 15%. A write spent 570 ms in the
server, and a scan 27 ms in its queue and 59 ms in the barrier.

1,000 clients and 120 groups are 120,000 pairs, and each pair sent only 2.4 requests a second. A pause of at most 1 s per pair cannot bring
a node under 2,000 requests/s, and on 600 servers it would do nothing. The balancer meanwhile made 199 handoffs in 14 s between saturated nodes,
each frozen for 550 ms.

### Pacing a whole node, and a limit for the whole client

The second design (99403c1) ran after the reference on the same 60 machines, once each. These machines, like all below, were on
contended hosts: the median one had 15% steal time and the worst 58%, and plain TCP's p99 for 2.6 MB was 130 to 260 ms.

| | Reference | 99403c1 |
|---|---|---|
| Failed inserts in the 38 s before the steady load, with the cold start and four bulk loaders | 28,728 | 127 |
| Pooled scan p99 beside those loaders | 283 | 139 |
| Scan p99 before the surge | 77 / 86 / 206 / 119 | 55 / 74 / 166 / 169 |
| Goodput in the surge, per second | 287,000 | 517,000 |
| Scan p99 in the surge | 691 / 1,027 / 826 / 1,227 | 195 / 176 / 295 / 233 |
| From 2 to 12 s after it | 262 / 228 / 360 / 352 | 69 / 128 / 191 / 319 |

The median server was still 92% busy in the surge, where the pacer aims at 75%. Goodput counts the inserts that were scheduled in the
surge, including those acknowledged after it. No run offered ten times the highest goodput, which the writers' machines cannot generate.

## 256 bulk loaders

50 million records on 60 servers, one run each.

| Build | Hosts | Timeout | Seconds | Resent records | Of those, with an unknown outcome |
|---|---|---|---|---|---|
| Reference | Quiet | 2 s | 40 | 11,773,484 | 1,943,432 |
| Credits (03f5600) | Other quiet ones | 2 s | 33 | 4,302,149 | 10,918 |
| bcaa931 | The same | 5 s | 30 | 487,916 | 0 |
| Reference | Contended | 5 s | 49 | 4,077,213 | |
| Credits to the oldest write first (a0eb1d1) | The same | 5 s | 49 | 1,096,938 | |

On the contended hosts the second half of the time was spent waiting for three to five slow machines, while the median one was 30% to 45% busy.

## The busiest routes

120 servers, 5,000 `any-route` writers, and the 20 busiest routes at 87,000 inserts/s. Every row is one run on the same machines. "Later" is
the 38 s after the cold start (55 s in the first two rows), in which quiet routes become the busiest and the second busiest. The rows
from the third on are development builds with one constant changed at a time. Single runs on such hosts resolve little: the
failures of the cold start vary tenfold between rows that should not affect them.

| Build | Groups of the busiest tail | Failed inserts: cold start; later | Scan p99 of the busiest route | Of the others | Insert p50 | Median busy |
|---|---|---|---|---|---|---|
| Reference | 1 | 39,810; 39 | 163 / 169 / 664 / 794 | 50 / 64 / 145 / 206 | 51 | 47% |
| First spreading | 19 | 75,338; 35,046 | 134 / 173 / 206 / 160 | 142 / 187 / 307 / 430 | 90 | 60% |
| Fewer groups, batches of up to 48 ms, measured load | 8 | 3,037; 11,917 | 112 / 123 / 219 / 352 | 107 / 147 / 202 / 252 | 64 | 56% |
| That, with spreading almost off | 2 | 43,589; 79,916 | 75 / 107 / 228 / 219 | 35 / 50 / 95 / 112 | 65 | 55% |
| That, with batches of up to 20 ms | 8 | 56,108; 446 | 206 / 262 / 339 / 524 | 60 / 74 / 123 / 195 | 57 | 63% |
| That, without measured load | 7 | 40,464; 12,402 | 95 / 119 / 202 / 211 | 48 / 90 / 145 / 332 | 62 | 57% |
| First writes through a relay, and a relay's byte limit that follows the leader's load | 6 | 13,886; 19 | 103 / 105 / 160 / 163 | 54 / 107 / 180 / 211 | 63 | 59% |
| That, with twice the threshold for spreading | 5 | 545; 1,255 | 110 / 116 / 421 / 247 | 45 / 58 / 121 / 163 | 56 | 55% |
| That, without measured load | 8 | 11,527; 16,546 | 119 / 150 / 211 / 233 | 180 / 191 / 389 / 719 | 65 | 60% |

**The first design spread too far.** A scan asked 5.2 groups on average, so nearly every one met one of the five slowest machines, and the median
small scan took 11 ms in place of 6. A relay divided its writes among 19 groups, which left 3.5 per batch in place of about 14. The fleet model had
shown none of this. It did tolerate a fault: pausing the busiest route's leader failed no request, against 211,476 inserts and 18 scans in the reference.

One route at 100,000 inserts/s, on the same machines:

| Build | Groups | Failed inserts | Last failure | Afterwards: insert p50; p99 of 4 s periods |
|---|---|---|---|---|
| First spreading | 49 | 1,274,464 | After 40 s | 80; 430 to 513 |
| The seventh row above | 42 | 79,677 | After 12 s | 57; 121 to 346 |

The first carried only half of the load for 16 s, with no machine over 81% busy. A fixed limit on relayed bytes held each group to about 15,000 inserts/s.

## 100 servers

500 inserts/s per server, `any-route`, one run each on the same contended hosts. 99403c1 has the first spreading, whose threshold is below the busiest route's 4,800 inserts/s.

| | Reference | 99403c1 |
|---|---|---|
| Failed inserts: cold start; next 55 s | 283; 5 | 1,548; 0 |
| Scan p99 | 37 / 47 / 107 / 95 | 36 / 71 / 153 / 278 |
| Of the busiest route | 23 / 29 / 94 / 151 | 48 / 242 / 252 / 529 |
| Of the others | 38 / 49 / 107 / 86 | 35 / 42 / 92 / 101 |
| Plain TCP's p99 for 2.6 MB: idle; meanwhile | 213; 195 | 159; 202 |
| Median server busy; elections | 54%; 30 | 49%; 12 |

## 450 servers

No more than 500 machines were available, so `whole-load.toml` ran on 450 servers at three quarters of the load: 225,000 inserts/s from 3,750 writers,
1,500 scans/s and 375 million preloaded records. 40 machines wrote and 10 scanned. Three builds ran once each on the same machines, in this order:
26d8f48, the reference, and 58f48d8. The reference used the adaptive preload, and had 64 s of steady load.

| `any-route` | Reference | 26d8f48 | 58f48d8 |
|---|---|---|---|
| 256 loaders: seconds; resent records | | 46; 80,562 | 50; 137,750 |
| First 10 s: failed inserts; scans | 1,003,279; 156 | 484,256; 153 | 66,253; 1 |
| Afterwards: the same | 809,493; 0 | 60,930; 37 | 0; 0 |
| Scan p99 after the first 10 s | 430 / 484 / 912 / 1,227 | 374 / 278 / 763 / 1,090 | 40 / 49 / 95 / 105 |
| After 35 s | | 55 / 59 / 121 / 123 | 42 / 50 / 97 / 114 |
| Plain TCP's p99 for 2.6 MB meanwhile | 111 | 114 | 65 |
| Median server busy | 70% | 49% | 44% |

Most of the reference's figures are its cold start, which lasted about 50 s. In its last seconds it failed nothing, with a pooled scan p99 of 53.

**Relaying each first write to a leader overloaded the cluster.** On 120 servers with 20 routes it had protected the hot leaders. Here, 3,750 writers and
450 leaders make 1.7 million first writes, which relays cannot combine. Servers exchanged 2.3 million packets a second, against 0.66 million later, and
189 of them were over 90% busy. 58f48d8 relays only a client's first 32 writes.

With `depots`, 26d8f48 failed 9,110 inserts and 19 scans in the cold start, none in the steady load or when one machine failed, and 5,060 inserts when a zone did.
Its scan p99 was 25 / 32 / 50 / 58 and its insert p99 86. [The performance page](fleet-0.5.0-results.md#450-servers) has the figures of 58f48d8. Its slowest 1%, as means:

| Profile and class | Latency | Transfer | Hedged or failed requests | Barrier | Look-up | Server queue | Groups |
|---|---|---|---|---|---|---|---|
| `depots`, 1-100 | 37 | 11 | 15 | 6 | 3 | 1 | 4.3 |
| `depots`, 40,001-50,000 | 119 | 65 | 35 | 12 | 2 | 2 | 2.7 |
| `any-route`, 1-100 | 84 | 35 | 21 | 12 | 10 | 2 | 2.5 |
| `any-route`, 40,001-50,000 | 191 | 121 | 30 | 22 | 11 | 2 | 2.8 |

No server averaged over 65% busy. The bottleneck has moved from saturated nodes to the transfer.

### Neither run completed the check of its scans

In both, one of the 40 writer machines dropped out before the `depots` phase, which thus had 97.5% of its inserts. Without that machine's
lists, the records that scans lacked could not be resolved. Wrong, repeated, unordered and unwritten records, and missing preloaded ones, were still checked.

- **First run:** closing 38,000 connections at once congested one machine for longer than the 25 s that the timetable allowed. Closing also seems to have failed
  the last 7,542 inserts of the phase, which are in the table. The scenario now has a cooldown and 50 s. That run had no read-back.
- **Second run:** one writer process crashed in `pthread_detach`, called for the thread of a name look-up. The library reads the descriptor of a thread
  that may already have exited. The resolver now holds a lock that keeps the thread alive (7cf337d). The race was not reproduced.
- In its `depots` phase, 36,212 scans were then reported as lacking a record, because a resumed run assumes that all earlier inserts are stored. Reports list
  only their first violations. All 200 listed ones name a record that the lost machine was to write; the others could not be examined.
- We inserted that machine's missing 1.2 million records before the read-back. It then found all 442,049,985 records and no violation, and `verify` and both
  histories of `bench mixed` passed.

A fixed timetable makes one late client cost the check of a whole run. That is the price of having no coordinator, and we underestimated it.

The merge now counts a lost shard's records as unknown, also in later phases. A scan that lacks a record of an earlier phase lists it as unresolved, and the
merge decides it from the earlier merged reports, so the machines still do not coordinate. Reinserting a phase's records was rejected: it would hide lost ones.
Tests cover this; no later fleet run lost a client.

## TLS, real power loss, small buckets and gathering

f747fc0 on 60 servers with quiet hosts, 12 writer and 3 dispatcher machines of four cores, one run each. [The performance page](fleet-0.5.0-results.md#other-scenarios) has
the figures; its bulk load is from the next section. At 500 inserts/s per server, scan p99 was 11 / 16 / 26 / 35. Neither the cut-off of one machine nor the silent
power loss of a zone for 30 s failed a request.

TLS turned the cold start of the busiest routes into 20 s of saturation. The writers opened 253,000 connections, 50 each, although nearly all of their writes
went through relays, because a client has one relay per range. The servers then stayed 92% busy, against 72%, with 22% in the process against 13%. The writers' machines reached 94%
in the cold start, so they may have added to it. One relay per client would need far fewer handshakes; it was not tried.

## The last changes to relays, hedges and pacing

On those same machines, the changes to a new client's fetches and to relays' refusals cut the failed inserts of the busiest routes from 6,923 to 0 in the cold start, and from 3,468
to 53 later. With TLS, 331,000 still failed. These counts are of 11 of the 12 writer machines. Scan p99 did not change.

The next runs were on contended hosts. "Candidate" has those changes, early versions of the scan and write changes, and a pacer with one multiplicative rule and larger credits.

| Busiest routes on 60 servers, in this order | Candidate | f747fc0 | Reference | Candidate |
|---|---|---|---|---|
| Failed inserts: cold start; next 35 s | 0; 26 | 2,181; 16,506 | 49,606; 26 | 923; 257 |
| Scan p50 | 24 / 27 / 57 / 81 | 27 / 29 / 55 / 81 | 9 / 12 / 38 / 52 | |
| Scan p99 | 206 / 206 / 289 / 382 | 224 / 278 / 339 / 360 | 191 / 219 / 578 / 810 | |
| Median server busy | 83% | 86% | 66% | 82% |
| Relayed batches; writes per batch | 908,000; 3.1 | 901,000; 3.2 | 226,000; 12 | 909,000; 3.1 |
| Handoffs | 92 | 84 | 9 | 81 |

**Spreading makes a cluster without spare machines busier.** It divides each relay's batches by four, and a scan asks 2.6 groups. The largest scans gain at p99,
but the median small scan is nearly three times slower than in the reference. Most handoffs relieve one busy node at the cost of another.

| Another 60 servers | Candidate | f747fc0 |
|---|---|---|
| Goodput at 600,000 inserts/s | 442,000 | 542,000 |
| Median server busy in the surge | 79 to 85% | 91 to 96% |
| Scan p99 in the surge | 180 / 198 / 326 / 578 | 267 / 257 / 447 / 389 |
| From 2 to 12 s after it | 33 / 39 / 62 / 69 | 71 / 80 / 136 / 169 |
| 256 loaders: seconds; resent records | 33; 537,546 | 26; 120,667 |

That pacer was rejected. Its replacement (1e925bf) has no fleet figure for an overload or a bulk load.

## 1e925bf on 100 and 120 servers

One run each on contended hosts. The regression of 99403c1 on 100 servers is gone:

| 100 servers | 1e925bf | Reference |
|---|---|---|
| Scan p99, `any-route` | 22 / 30 / 57 / 68 | 37 / 51 / 114 / 121 |
| Scan p99, `depots` | 20 / 27 / 47 / 55 | 28 / 33 / 71 / 67 |
| Insert p99: `any-route`; `depots` | 103; 90 | 80; 97 |
| Plain TCP's p99 for 2.6 MB: the same | 181; 122 | 79; 123 |
| Median server busy; failed requests | 46%; 0 | 53%; 0 |

[The performance page](fleet-0.5.0-results.md#the-busiest-routes) has the runs on 120 servers. Two problems remain open:

- **The cold start.** All 12,136 failed inserts were on the busiest route in the first 8 s, with the error "the group accepts relayed writes too slowly". Simulator seeds had run
  on these machines until shortly before, and a few may still have been running at the lowest priority.
- **Four scans stalled when a zone lost its power.** The one that the report lists sent two requests, one of them a hedge, and no retry in 5 s. The cause was not investigated.

**Most of this series was lost.** The machines' time ran out before the later results were copied: two more pairs on 100 servers, TLS on 100 and 120, the reference on the busiest routes,
and this build's runs of one route, overload, bulk load and small buckets. Copy each run's results as it ends, in the same unattended script that releases the machines.
