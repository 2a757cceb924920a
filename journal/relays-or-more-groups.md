# Relays, or more groups

With hash slots a hot tail can have any number of groups, so [write relays](write-relays.md) might be unnecessary. Deleting them would
remove a hop and several hundred lines. The challenger was a one-line patch, in which clients ignore the relays that they are given, so that only the
balancer relieves a leader.

## In the fleet model

`busiest-route-small --servers 96 --duration 28`, seeds 1 to 3, with the first balancer that spread by load. The load rises over 5 s, and the popular route
changes after 20 s. Seconds 8 to 28 have 360,000 inserts.

| Design | Profile | Failed inserts | Failed scans | Scan p99 of the smallest class, ms |
|---|---|---|---|---|
| **Relays** | `depots` | 21,826; 17,524; 0 | 0 | 1,935; 187; 26 |
| **Relays** | `any-route` | 0; 9,157; 15 | 0 | 26; 148; 92 |
| No relays | `depots` | 276,357; 267,010; 216,276 | 216; 65; 125 | Failed |
| No relays | `any-route` | 272,007; 255,996; 217,511 | 170; 30; 93 | Failed; 3,948; failed |

Without relays the median server stayed 7 to 10% busy: the tail never reached enough groups. The load passes one leader's capacity in
packets within about a second, and a handoff's messages then wait behind thousands of clients. So the comparison does not show that many groups would be
worse in a steady state, only that spreading alone does not get there.

The model has one queue per server, while a real server reads its peers first. That overstates the challenger's failure wherever packets are cheap.

## On real machines

120 one-core virtual machines, the busiest routes under `any-route`, one run each. `depots` was not run. Scan p99 is by size class, in ms.

| Design | Groups on the busiest tail | Failed inserts: cold start; next 38 s | Insert p50, ms | Scan p99 | Median server busy |
|---|---|---|---|---|---|
| Relays | 13 | 79,013; 65,635 | 90 | 99 / 145 / 233 / 267 | 63% |
| No relays | 19 | 42,900; 52,566 | 36 | 719 / 748 / 826 / 949 | 50% |
| **Relays, after later changes to them and the balancer** | 6 | 13,886; 19 | 63 | 78 / 105 / 173 / 195 | 59% |

**The model was wrong about inserts.** Real leaders did spread without relays, and failed fewer inserts at less CPU time. Their scans were 3.5 to 7 times slower at the
99th percentile, and that is the figure that matters, so relays stay. The challenger was not run again with the later balancer, so the last row is no
comparison of the two designs alone.
