# The slowest large scans

## Problem

On 100 servers, 0.4.0 took 29 ms at the median and 85 at p99 for 50,000 records, against 19 and 56 for plain TCP. On 60 servers with the
busiest routes, the slowest 1% of the large scans had six to eight hedges each, and spent 41 to 46% of their time on requests that they gave up.

## Method

The fleet model, with a throwaway patch that read each variant from the environment, printed every scan's phases, and drew 48,000
records for a quarter of the scans and 50 for the others:

    rpstore_fleet_model light-load --servers 18 --routes 40 --preload 1500000 --writers 200 --insert-rate 9000 \
        --scan-rate 100 --dispatchers 8 --warmup 8 --duration 38 --set bucket-capacity 16MiB

Each row pools seeds 1 and 2: about 1,500 large scans, of 2.4 groups on average, and 4,500 small ones. Times are in ms. Any change shifts
the handoffs, so a p99 is uncertain by about 10%. The client's link alone takes 14 ms for a large result.

## Changes that were kept

Each row adds one change to the row above.

| Change | Small: p50 / p90 / p99 | Large: p50 / p90 / p99 |
|---|---|---|
| A. Start: replicas chosen by queue delay | 3.2 / 7.6 / 16.7 | 27.8 / 46.0 / 66.8 |
| B. Both followers get the term check | 3.1 / 7.2 / 17.5 | 29.0 / 48.7 / 73.0 |
| C. A follower gets stripes only after its answer | 3.2 / 6.9 / 16.8 | 28.0 / 46.5 / 71.2 |
| D. Stripes for scans of up to 32 requests, instead of 2 | 3.1 / 7.1 / 16.8 | 26.2 / 44.5 / 66.2 |
| E. Replicas chosen by busy fraction (on a newer server, with new write pacing) | 3.0 / 5.8 / 14.5 | 23.4 / 34.0 / 53.0 |
| F. The cut keys of a hedged request are used | 3.0 / 5.4 / 14.1 | 23.5 / 32.8 / 46.5 |

**E was a wrong guess corrected.** Avoiding a replica by its queue delay was worse than ignoring load (D without any load signal: 23.8 / 35.7 /
59.0). The delay is high just after a node has sent a stripe, and says nothing about the next 2 s, for which the client then gave up its leader reads.
On the real virtual machines it is also blind: the queue forms before the kernel's timestamp, and was 0.2 ms on a machine that was 91% busy.

**F was a bug, also in 0.4.0.** It showed when hedging ten times later *improved* E's p99 from 53 to 46. The late first reply covered one
block, and its cut keys were ignored. The hedge then brought the same block, which counted as a failure, and the scan began again with backoff. Now
hedges cost nothing in the steady state, and gain nothing either (F without them: 23.4 / 32.0 / 46.0).

**B and C gain nothing without a fault**, and stay for what they gain when a zone loses power (`--fault power-loss --fault-target zone`, the 28 s after it):

| | Small | Large |
|---|---|---|
| F without B and C | 3.4 / 15.3 / 35.6 | 35.3 / 55.6 / 105 |
| F | 3.2 / 11.0 / 25.6 | 33.8 / 48.4 / 86 |

**Connecting ahead** needs many servers to show. With 150 of them, 256 KiB buckets, and 20 dispatchers at 2.5 small scans a second each
(the fleet's ratio of scans to servers), in seconds 20 to 70:

| | p50 / p90 / p99 | Hedges per scan |
|---|---|---|
| Connections open on first use | 3.0 / 36.8 / 42.8 | 0.2 |
| Each known node is pinged every 20 s | 2.9 / 3.6 / 8.0 | 0.0 |

The model gives each client its own machine. Clients that share a machine keep each other's paths in use, and gain less.

## Changes that were dropped

| Change | Applied to | Large: before | After | Verdict |
|---|---|---|---|---|
| Stripes of 240 KiB, two pending per replica | A | 27.8 / 46.0 / 66.8 | 30.8 / 46.9 / 75.3 | A follower idles during each barrier |
| 160 KiB, three pending | A | | 30.8 / 49.5 / 79.6 | |
| 240 KiB, three pending | F | 23.5 / 32.8 / 46.5 | 22.2 / 31.7 / 47.4 | 13 requests instead of 8, for 1 ms at the median |
| Stripes from 160 KiB on, instead of 480 | E | 23.4 / 34.0 / 53.0 | 23.7 / 35.9 / 54.4 | |
| One stripe less for the leader | D | 26.2 / 44.5 / 66.2 | 26.3 / 43.2 / 72.0 | |
| All replicas in the first round trip, with a perfect prediction of the size and cuts at equal times | D | | 26.3 / 42.3 / 78.8 | No real predictor would do better, so none was built |
| No read barrier at all (unsafe; the bound for sharing one barrier among the stripes) | D | | 24.0 / 40.2 / 55.8 | E and F removed most of it: the barrier is now 0.4 ms of the mean and 2.5 of the slowest 2% |
| Cancelling a hedge's loser | | | | Not built. Scans receive 0.7% more bytes with hedges than without, and a server hands a stripe to its socket as soon as it has read it |

## On real machines

Scans of 50,000 records on 30 evenly loaded one-core servers. Four alternating rounds, about 2,200 scans per variant:

| Variant | p50 / p90 / p99 | p99 of each round | Messages per scan |
|---|---|---|---|
| F, with connecting ahead | 16.7 / 29 / 53 | 31, 33, 38, 65 | 16 |
| Without B and C | 16.7 / 26 / 41 | 35, 35, 31, 47 | 12 |
| Stripes of 240 KiB, three pending | 15.7 / 26 / 45 | 30, 34, 31, 57 | 25 |
| 160 KiB, two pending | 19.2 / 30 / 51 | 48, 31, 56, 45 | 34 |
| Hedges after 50 to 60% of the delay | 17.7 / 28 / 49 | 37, 57, 52, 46 | |

The rounds differ more than the variants. In an earlier comparison at this size, the reference commit had a p50 / p99 of 17 / 47, A had 17 / 52, and plain TCP 12 / 50
to 71. So these machines show no gain: without a hot or failed node, and with every connection in use, scans were at plain TCP's p99 already. The gains of B, C
and F under faults and hot nodes, and of connecting ahead on hundreds of servers, are measured only in the model.
