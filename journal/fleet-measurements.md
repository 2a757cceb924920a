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
