# One benchmark for the fleet

[Earlier fleet runs](fleet.md) were driven by hand. Faults were scheduled before the load had started, a cluster was released before its
reports were copied, and the check of a 600-server run was never completed because its reports were too large to collect. Writers
and dispatchers shared machines, so the layout itself delayed the large scans. No report said why a scan was slow.

Four figures with slashes are the four scan size classes, in ms. The results of the changes that followed are in
[fleet-measurements.md](fleet-measurements.md).

## Design

| Question | Chosen | Rejected |
|---|---|---|
| How do the machines agree on the phases? | A timetable that each computes from the scenario and one start time. A server's program can be restarted after a power loss and knows where the run is. The cost is idle time: a third of the reference run | Barriers through a coordinator. Servers would have to poll it during the measurement, and faults from outside could not be scheduled |
| How does a report stay small? | The lists of failed and unresolved records go into a second file. One client machine downloads them and merges, so only reports leave the fleet | A digest of each scan's missing records: an insert with an unknown outcome may or may not be among them, so the merge cannot recompute it. A bitmap: at a tenth missing it costs 0.47 bits per scanned record, about 600 KB for one dispatcher. A sample: not a complete check |
| How is the slowest 1% found across shards? | Sums of each phase per 10% latency band, which add up exactly | Each shard's slowest 1%: wrong when one dispatcher has all the slow scans |
| How is an overload offered? | A surge in the schedule of the same clients, so that their backlog is part of the recovery | A second process, whose new clients and routes measure a cold start instead |

A dispatcher that writes nothing cannot check the first 1.25 s after an insert, or that a refused record is absent. `bench mixed` therefore runs
beside the load. With `--routes 20`, the route that takes over as the busiest already has 1,200 inserts/s, hence `--quiet-routes`.

## The reference

**The reference commit is 7f867b3:** the first with this generator and the phases of a scan, before any work on speed. It ran
unattended on 60 one-core servers, with 16 writer and 6 dispatcher machines of four cores. Each figure is one run. No check found a violation.

### The 20 busiest routes

87,000 inserts/s from 5,000 writers, and 580 scans/s. The `depots` phase includes a quiet route becoming the busiest.

| | `depots` | `any-route` |
|---|---|---|
| First 10 s: failed inserts; scans | 86,367; 8 | 473; 1, on the file that the first phase had spread out |
| Next 60 s: failed inserts | 0 | 7,194, all on the second busiest route |
| Scan p50 | 4 / 6 / 20 / 26 | 4 / 6 / 20 / 27 |
| Scan p99 | 51 / 101 / 319 / 332 | 53 / 64 / 198 / 180 |
| Of the busiest route | 90 / 169 / 503 / 912 | 62 / 68 / 191 / 180 |
| Of the others | 37 / 44 / 81 / 86 | 51 / 63 / 198 / 173 |
| Insert p50; p99 | 34; 352 | 38; 503 |
| Plain TCP meanwhile, p99 of 5 KB; of 2.6 MB from three servers | 26; 56 | 36; 63 |
| Median server: busy; of that in rpstore; packets/s | 53%; 11%; 6,000 | 57%; 12%; 6,600 |
| Busiest server | 91% | 84% |
| The busiest route's leader crashes or pauses: failed inserts; worst 10 s of pooled scan p99 | 2; 62 | 0; 75 |
| A zone crashes for 30 s: the same | 70,671; 1,302 | |

The slowest 1% of the `depots` phase, as means in ms:

| Class | Latency | Hedged or failed requests | Barrier | Transfer | Disk | Look-up | All else | Hedges |
|---|---|---|---|---|---|---|---|---|
| 1-100 | 78 | 42 | 23 | 13 | 0 | 0 | 0 | 1.0 |
| 101-10,000 | 142 | 86 | 39 | 15 | 1 | 0 | 0 | 1.5 |
| 10,001-40,000 | 482 | 221 | 136 | 107 | 12 | 5 | 1 | 5.9 |
| 40,001-50,000 | 594 | 242 | 180 | 131 | 26 | 12 | 1 | 7.7 |

This build counts the server's queue as transfer. Three nodes were the slowest node of 96% of the listed scans; one of them led the busiest route. A hedge does not help
there, because the other replica's barrier waits for the same busy machines.

- **The process does not see most of its cost.** The machine that was 91% busy spent 22% in rpstore. The rest is the tunnel and the host.
- The next four busiest machines each led under 2,000 inserts/s. They relayed another 500 to 2,000, and handled 9,000 to 12,000 packets/s.
- 44 handoffs and 12 leadership transfers in a minute came with 113,000 forwards, about 2,000 each.
- No steady phase had an election.

### The other scenarios

| Scenario | Result |
|---|---|
| 256 loaders, 50 million records | 40 s, and 11.8 million records failed and were resent. The adaptive preload stored 25 million in 10 s |
| 500 inserts/s per server, `any-route` | No failure. Scan p99 14 / 19 / 41 / 53, against 43 for 2.6 MB of plain TCP. The median server was 51% busy, with 6.7 packets and 1.1 syncs per insert |
| 1,000 inserts/s per server | No failure. Scan p99 18 / 24 / 46 / 99 |
| Four loaders beside that | 641 small inserts failed, and the pooled scan p99 was 94 |
| 10,000 inserts/s per server for 10 s | 38% failed. Scan p99 339 / 374 / 678 / 534, and still 62 / 78 / 103 / 267 from 2 to 12 s afterwards |

Wrong guess: that ten times 1,000 inserts/s would be a deep overload. With relays, the servers acknowledged 6,150 a second each.
