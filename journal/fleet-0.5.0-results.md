# The fleet's figures of 0.5.0

Each figure is one run of a development build of 0.5.0, without TLS unless stated. Times are in ms, and four figures are the four scan size classes.
[fleet-measurements.md](fleet-measurements.md) has the builds, and [fleet-with-tls.md](fleet-with-tls.md) the later runs.

## 450 servers

`bench/run_fleet.py bench/fleet/scenarios/whole-load.toml`, at three quarters of the design's load: 225,000 unbatched inserts/s from 3,750 writers, and 1,500 scans/s.
Neither 0.5.0 nor 0.6.0 has run on 600 servers, and this run also predates the current hedges and the [log exchange](../docs/internals/replication.md#reads-while-the-leader-is-silent).
One writer process crashed, so `any-route` had 99.4% of those inserts and `depots` 97.5%.

| Measure | Target | `depots` | `any-route` |
|---|---|---|---|
| Failed requests in 80 s and 94 s, while the popular routes change | 0 | 0 | 0 |
| Scan p50 | | 3 / 4 / 15 / 20 | 3 / 5 / 15 / 20 |
| Scan p99, with at least 2,500 samples per class | 50 | 21 / 29 / **53** / **67** | 40 / 49 / **95** / **105** |
| The same on the busiest route | | 37 / 40 / 56 / 68 | 103 / 105 / 183 / 153 |
| Plain TCP meanwhile, p99 of 5 KB; of 2.6 MB from three servers | | 10; 81 | 15; 65 |
| Insert p50; p99 | p99 100 | 24; **103** | 23; **128** |
| Median server; busiest server | | 42%; 61% busy | 44%; 64% |
| Elections | 0 | **4** | **1** |
| All writers start at once: failed inserts; scans, all in the first 10 s | 0 | **5,000**; 0 | **66,253**; **1** |
| Scan p99 in the next 10 s | 50 | 27 / 37 / **67** / **77** | 30 / 46 / **75** / **95** |

Missed targets are bold. To idle servers, plain TCP's p99 was 9 and 235, the latter from 160 transfers on new connections.

| Fault, under `depots` | Failed requests (target: 0) | Pooled scan p99 of the worst 10 s | Its target |
|---|---|---|---|
| None | 0 | 77, when the busiest route changed | |
| A leader of the busiest route is killed and loses its witness | 0 | 34 | 50 |
| It is paused for 10 s | 0 | **71** | 50 |
| A zone of 150 servers is killed for 30 s | **2,720** inserts, in the first 5 s | 97, after those 5 s | 150 |

- 256 bulk loaders stored 375 million records in an empty cluster in 50 s. **137,750** records were refused as `overloaded`, and resent.
- The read-back found all 442 million records, and `verify` and the checked histories passed. Because of the lost writer,
  [the check of the scans for missing live records is incomplete](fleet-measurements.md#neither-run-completed-the-check-of-its-scans).

## 100 servers

`whole-load.toml` at a sixth of the load, with 13 million preloaded records, 48 s per profile and no faults. The largest class has about 350 samples.

| Measure | Target | `depots` | `any-route` |
|---|---|---|---|
| Failed requests, including the cold start of 834 writers | 0 | 0 | 0 |
| Scan p99 | 50 | 20 / 27 / 47 / **55** | 22 / 30 / **57** / **68** |
| Plain TCP meanwhile, p99 of 5 KB; of 2.6 MB from three servers | | 13; 122 | 13; 181 |
| Insert p50; p99 | p99 100 | 29; 90 | 29; **103** |
| Median server busy; elections | No election | 46%; 0 | 46%; **3** |

On 120 servers with the same `any-route` load per server, one zone was cut off and lost its power for 30 s. No insert failed, but **4 scans** did.
After the first 5 s, the pooled scan p99 of the worst 10 s was **247** (target: 150). The read-back found all 25 million records.

## The busiest routes

`busiest-routes.toml` on 120 servers, shortened: 87,000 inserts/s on 20 routes from 5,000 `any-route` writers, and 580 scans/s. In the 35 s of steady load,
a quiet route becomes the busiest and spreads over eight groups.

| Measure | Target | Figure |
|---|---|---|
| Failed inserts: first 10 s; steady load | 0 | **12,136**; 0 |
| Scan p99 of the busiest route | 50 | **95 / 92 / 166 / 176** |
| Of the other routes | 50 | **64 / 67 / 119 / 202** |
| Plain TCP meanwhile, p99 of 5 KB; of 2.6 MB from three servers | | 47; 204 |
| Insert p50; p99 | p99 100 | 65; **590** |
| Median server busy; elections | No election | 63%; **5** |

| Fault of 10 s | Failed requests | Pooled scan p99 of the worst 10 s (target: 50) |
|---|---|---|
| A leader of the busiest route is killed and loses its witness | **1** insert | **169** |
| One is paused | 0 | **105** |
| Three machines lose their power, one of them a follower of that route (twice) | 0 | **123**; **80** |
| Three machines without a replica of its tail are cut off | 0 | **80** |

No scan failed, and the read-back found all 21 million records.

## Other scenarios

On 60 servers, shortened. These runs also predate the current hedges. Each read back all of its records.

| Scenario | Failed requests | Scan p99 |
|---|---|---|
| `one-route`: 100,000 inserts/s. The tail spreads over 17 groups, and is on one again within 140 s of cooling | **8,759** inserts in the first 10 s, and none in the next 40 s | 31 / 43 / **53** / **81** |
| `overload`: 60,000 inserts/s | 0 | 15 / 16 / 30 / 43 |
| Beside four bulk loaders | 0 | **64**, pooled |
| At 600,000 inserts/s for 10 s | 7% of the inserts | **101 / 119 / 242 / 242** |
| From 2 to 12 s afterwards | **21** inserts | 18 / 19 / 40 / 38 |
| `bulk-load`: 256 loaders store 50 million records in 26 s | **120,667** records, which were resent | |
| `small-buckets`: 1,000 records of a splitting tail | 0 | 12 |
| 306 buckets on 49 groups; the same while a node is paused | 0 | 46; 34 |
| The first scan after 2,227 missed splits, with at most two forwards | 0 | 21 |
| `busiest-routes` without TLS, which keeps the median server 72% busy | **10,391** inserts | **60 / 68 / 116 / 126** |
| With TLS: 92% busy | **535,397** inserts and **102** scans, all in the first 27 s | **1,438 / 1,438 / 2,137 / 2,179** |

**A cold start of 5,000 writers with TLS saturated 60 one-core servers:** they opened 250,000 connections. The rules that
[limit a client's new connections](../docs/internals/addressing.md#contacts) have not run on a fleet, and in the fleet model such a start
[still saturates 56 servers](home-node.md#still-open). TLS with spare capacity and data larger than memory have not run on a fleet either.
