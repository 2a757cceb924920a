# A model of the fleet

0.4.0 met its targets on one machine and failed them on 600 in three ways, none of which a test showed. `HotRouteTest`
had a CPU model, but one route, no scans, equal machines and unlimited links.

## Options

- **Real processes in rate-limited network namespaces.** They reproduce the bulk load, but not the cost of a packet on a
  one-core machine, and 5,000 writers on a shared host give no repeatable figure.
- **Charge the simulator's own CPU time to the simulated machine.** It would include scans and compaction, but a run
  would no longer be a function of its seed.
- **Fixed costs per packet, frame, byte, connection and sync** (chosen).

## Fitting the costs

A constant cost per packet cannot fit `tcp_floor` ([fleet.md](fleet.md#what-a-one-core-machine-pays)), where a request costs
420 µs at 500 a second and 83 µs at saturation. One more constant does: work that finds the core idle pays a wake-up W, so
that busy = rate x (84 µs + W x (1 - busy)).

| Requests/s | Measured busy | W that fits |
|---|---|---|
| 500 | 21% | 425 µs |
| 2,000 | 56% | 445 µs |
| 5,000 | 81% | 410 µs |

So a busy fraction of 50% means about a seventh of the capacity in packets. A follower moved 15 MB/s for a tenth of a core, which gives 7 ns
per byte. The costs per frame and per received byte are estimates from the 33 µs per unbatched and 8 µs per batched record.

**The first fit was too kind.** With these costs the small busiest route failed only after the popular route changed (267 inserts), and the
cold start kept the median server 91% busy but failed nothing. The median of 600 real servers was 58 to 64% busy where
that of 30 or 100 was about 50% at the same load per server, so the scenarios of single inserts have a slowdown of 1.25. That factor was
chosen after seeing these runs. It makes the model fail harder than the fleet did.

## Scaling down

- The busiest route keeps its rate, and the other routes are left out. The small scenario halves the rates and the writers, and doubles the costs.
- The cold start keeps 5,000 writers and 500 inserts/s per server. Buckets are smaller, so that a server has about as many as on the fleet. A writer then
  needs about as many seconds to fill its image.

## The mechanisms of 0.4.0

Seed 1. Scan p99 is by size class, in ms.

| Scenario | Result | CPU time |
|---|---|---|
| `busiest-route`, seconds 12 to 45 | 11% of the inserts fail, all after the popular route has changed, and for as long as the run lasts; scan p99 353 / 389 / 1,252 / 1,788, against 301 / 352 / 894 / 1,619 on 600 real servers | 194 s |
| `cold-start`, 30 s | 92% of the inserts fail, against 93% in the first 10 s on 600 real servers; the median server is 97% busy, against 92% | 463 s |
| `busiest-route-small`, seconds 8 to 20 | 45% of the inserts fail; scan p99 638 / 614 / 2,933 / 3,440; two servers 99% busy, the median 37% | 21 s |
| `cold-start-small`, 12 s | 79% of the inserts and 54% of the scans fail. Clients send up to 99,000 messages a second for 12,000 inserts, and a server's queue reaches 14 s | 64 s |
| `bulk-load-small` | No record is stored in 15 s, while each server receives 13 to 18 MB/s; 7 leader changes | 6 s |
| `bulk-load-small --loaders 4` | 47,600 records/s, with as many refusals | 3 s |

In the cold start, forwards bring the servers to saturation, and polls for a new leader then multiply the traffic by eight.

## With flow control, bulk look-ups and the first spreading policy

| Scenario | Result |
|---|---|
| `busiest-route-small`, seconds 8 to 20 | 17% of the inserts fail |
| `cold-start-small`, 12 s | 15% of the inserts and 3% of the scans fail. The median insert is back at 126 ms in the last second |
| `cold-start --writers 500 --preload 500000 --routes 2000`, with a zone's power lost after 8 s | No request fails; pooled scan p99 is under 60 ms from the fourth second after the fault |

`cold-start-small` has 208 writers per server, where the fleet and the last row have eight. That was the right scale while a cold start cost forwards
per insert. It overstates what now dominates, which is paid once per client: connections, look-ups and the initial retry budget.

## A run that never ended

`light-load --routes 20 --loaders 4` hung. With so few routes, a loader's first batch includes 394,000 late records, which exceed the client's limit of pending bytes. The client
refused the next batches in zero simulated time, and the loader resent them at once. It now waits 1 ms.

## Contended hosts

On 100 one-core machines with 50,000 inserts/s, 0.6.0 made 393 handoffs, 262 leadership transfers and 41 elections in 110 s without a fault. The model
made almost none, because its suspensions ended below the election timeout, did not count as busy time, and no server ever changed its speed.

| Measured | Parameter |
|---|---|
| A request to one server had a p99 of 35 to 38 ms | One suspension of 5 to 100 ms a second. It delays 1% of the requests by over 32 ms |
| 41 elections, at two per stall of over 300 ms | 0.03 long suspensions a second. The exponent of 2.5 is a guess |
| The median server was 57% busy, of which 12% in rpstore | A slowdown of 1.9. The model does not separate the process from the network stack, and neither does the busy fraction |
| 71 servers crossed 70% busy, uncorrelated with their writes | 0.03 periods of half the speed a second, and suspensions count as busy, as steal time does |

`contended-small`, seed 1, with the placement of 0.6.0. The counts of 24 servers in 45 s are scaled to 100 servers and 110 s.

| | Median busy | Handoffs | Transfers | Elections | Scan p99 by class, ms |
|---|---|---|---|---|---|
| Real machines, two runs | 57% | 314; 393 | 287; 262 | 57; 41 | 58 / 68 / 126 / 219; 92 / 105 / 195 / 233 |
| Slowdown 1 | 45% | 244 | 102 | 51 | 21 / 28 / 42 / 75 |
| Slowdown 1.5 | 51% | 387 | 61 | 41 | 25 / 31 / 56 / 88 |
| **Slowdown 1.9** | 55% | 418 | 92 | 51 | 35 / 42 / 94 / 119 |

The model's clients never stall, which may explain its shorter tail.

**The periods of half the speed were a wrong guess.** A later run recorded each server's steal time. It exceeded 20% in 8 to 11% of the samples and 40% in 3%, in
episodes of 10 to 60 s, and a real-time sleeper was never over 59 ms late. The model now has 0.004 episodes a second, of 20 s on average, that steal 20 to 60% in slices
of 1 to 20 ms, and a slowdown of 1.5. Seeds 1 to 3 then give a median of 54% busy, and scale to 234 to 357 handoffs, 0 to 224 transfers and 10 to 51 elections. That run had only
2 elections in 80 s, so the long suspensions describe the worse hosts of the first two runs, where stalls were not recorded.
