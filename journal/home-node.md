# A home node, a common relay, and gradual connections

## Problem

With TLS, a cold start of 5,000 writers [saturated 60 real servers for 27 s](fleet-measurements.md#tls-real-power-loss-small-buckets-and-gathering): they opened 250,000
connections. Relays also sent only 3 writes per batch, where an earlier build sent 12.

## Costs

Computed from the fleet model's costs on its median server: 100 µs per packet with one frame, 0.35 ms per connection, and 3 ms with a TLS handshake.
b is the number of writes in a batch.

| Path | Server packets per insert | Connections per client |
|---|---|---|
| Direct | 2 | One per leader |
| Through 32 delegates per group | 2 + 4 / b, where b = the group's rate x 48 ms / 32 | One per hot range, and one per other leader |
| Through a home node, on N servers | 2 + 4 / b, where b = the group's rate x 48 ms / N | One |

- **A home node makes batches smaller, not larger,** from 33 servers on. On 600, a group with 6,000 inserts/s would get 1 write per batch. So it can be the relay only while
  the leader accepts it, which it already did for up to 64 relays.
- With 83 clients per server, each TLS connection per client takes 0.25 s of every server's CPU.
- A write that is relayed alone costs 0.4 ms more than a direct one. That is about one plain connection, but a seventh of a TLS one. Only TLS gains from connecting later.
- On 600 servers, new `any-route` writers open about 350 connections per server and second. With TLS that is the whole core.

## Scenarios

The model now has `--tls`. All but the last two scenarios add `--profile any-route --ramp-up 1 --warmup 0`. Figures with semicolons are seeds 1, 2, 3 and so on.

| Name | Options |
|---|---|
| Two routes | `busiest-route-small --servers 56 --slowdown 1.25 --writers 3500 --duration 9 --tls` |
| 5,000 writers | The same with `--speed-ratio 2.5 --insert-rate 36000 --writers 5000 --scan-rate 240` |
| All routes | `cold-start --servers 80 --writers 1000 --insert-rate 40000 --scan-rate 100 --preload 600000 --routes 2000 --duration 7` |
| 20 routes | `busiest-route --servers 60 --routes 20 --insert-rate 87000 --scan-rate 200 --preload 500000 --duration 10` |
| Slow servers | `busiest-route-small --servers 56 --speed-ratio 2.5 --duration 8` |
| 300 servers | `busiest-route-small --servers 300 --slowdown 1.25 --insert-rate 30000 --writers 4000 --preload 100000 --duration 10 --fault power-loss --fault-target zone --fault-time 6` |
| Surge | `busiest-route-small --servers 96 --slowdown 1.25 --insert-rate 1000 --writers 1500 --preload 100000 --profile any-route --ramp-up 1 --surge-factor 16 --surge-time 8 --duration 13` |
| Three seeds | `busiest-route-small --servers 56 --slowdown 1.25 --seed-nodes 3 --ramp-up 4 --warmup 0 --duration 13 --fault power-loss --fault-target zone --fault-time 8` |

## Slowness opened connections

"5,000 writers" opened 8 connections per client without TLS, and 22 with it. Each hedge, each round of a look-up and each change of a relay went to another random
node, whose handshake made the cluster slower. "Two routes", with each row added to the one above:

| Change | Failed inserts | Connections, thousands |
|---|---|---|
| None | 11,359; 726; 22,891 | 41; 41; 45 |
| Contacts have a fixed order, and misses go to the first: the home node | 4,083; 0; 4,751 | 36; 33; 38 |
| The node that answered a look-up replaces a silent relay, instead of a delegate that it names | 1,532; 0; 383 | 30; 29; 30 |
| No second or spare relay, and no separate contact for look-ups | 1,163; 0; 807 | 30; 29; 30 |
| **One common relay for all hot groups** | 58; 0; 60 | 25; 24; 26 |
| Prototype: the first contact relays everything, whatever the leader says | 0; 0; 0 | 20; 19; 19 |

The prototype was not kept. It cannot work on 600 servers, and it used a seed as the relay, which suits only the model's ten random seeds per client.

**Wrong guess: every miss can use the home node.** It then received all parallel look-ups of a whole-file scan. `MassFailureTest` failed on 17 of 40 schedules. With random contacts for reads
it fails on 11 of 121, against 9 of 121 before these changes. Random contacts for writes too gave 963; 0; 2,868 failures above.

## Connecting to one leader at a time

A TLS client relays a small write if its leader is not connected and another handshake is pending. The rule has no constant: a busy server answers handshakes late, which lowers their rate.

| "All routes" with TLS | Failed inserts | Failed scans | Insert p50, ms |
|---|---|---|---|
| With the changes above | 7,508; 7,417; 13,829 | 6; 12; 11 | 949; 556; 1,203 |
| **And this rule** | 891; 594; 4,235 | 0; 0; 0 | 484; 142; 705 |

It is off without TLS, since relaying every first write [overloaded 450 real servers](fleet-measurements.md#450-servers). That finding may apply with TLS too; no large fleet has run this rule.

## Rules, one at a time

| Without | Scenario and measure | With the rule | Without it | Decision |
|---|---|---|---|---|
| The second and the spare relay | Two routes: failed inserts | 4,083; 0; 4,751 | 4,665; 0; 5,102 | **Deleted** |
| Pacing for the clients of a relay that is 95% busy | Slow servers: failed inserts | 2,564; 893; 10,316 | 2,985; 739; 13,756 | **Deleted** |
| The hysteresis factor of 0.7 | All routes: median server busy, %. Surge: insert p99 | 59; 58; 60. 1,438; 273; 733 | 58; 56; 59. 1,410; 267; 719 | **Deleted.** The release delay of 2 s remains |
| The relay's own limit on the batch interval | | | The leader's limit is lower | **Deleted** |
| Early detection of a hot group | Surge: insert p99 | 1,438; 273; 733 | 1,824; 1,382; 1,180 | Stays |
| Drift from busy relays | Three seeds: busiest server after the fault, % | 75; 70; 66 | 81; 80; 78 | Stays |

Relays now have 29 constants instead of 32. They still have their own definition of a hot group.

## Batches are still small

"20 routes" has 4.0 to 4.3 writes per batch, before and after these changes, and its median server is 78 to 89% busy. A leader receives about 670 batches a second whatever its rate, so a batch
shrinks with each group that a route is spread over. Only fewer relays or a longer interval make it larger. One seed each:

| Option | Result | Why not |
|---|---|---|
| 16 relays per group, with the same 48 ms, at half the load of "20 routes" on slower servers | 6.8 writes per batch against 3.1; median server 75% busy against 80% | Leaders refuse most common relays: 55,000 connections against 38,000, and a p50 of 191 ms against 123 |
| Relays from 1,340 requests/s instead of 600, on "all routes" | 49% of the writes are relayed instead of 82%; median server 54% busy against 60% | Saturated leaders on real machines answered only [871 and 1,460 a second](hot-route-recovery.md#real-machines), and would start no relays |
| From 2,000 | 32%; 51% busy, but the busiest server 83% against 79% | The same |

A group with 700 requests/s gets one write per batch, so its relays save nothing. A threshold on offered instead of answered requests would allow the second option.

## All changes together

On a later base than the tables above, with another balancer and pacer. Failed inserts, unless stated.

| Scenario | Before | After |
|---|---|---|
| Two routes | 10,407; 2,100; 22,876 | 3; 0; 19 |
| 5,000 writers | 198,676; 210,896; 204,712 | **181,924; 206,068; 212,271** |
| All routes, with TLS | 15,260; 3,422; 4,091 | 10,173; 2,451; **13,787** |
| Its failed scans | 17; 1; 5 | 0; 0; 1 |
| 20 routes, without TLS | 3,029; 263; 998; 73,029 | **27,703**; 0; **86,950**; 256 |
| 300 servers, without TLS: insert p99 (no failures) | 2,095; 484; 949 | 430; 456; 602 |
| Its busiest server in the fourth second after the loss of a zone, % | 73; 71; 64 | **78; 83; 89** |
| 36 real TLS processes on four shared cores, 300 writers, 90,000 inserts, alternately | 58,519; 10,807; 30,387 | 72; 32; 15,702 |

The real runs read back every acknowledged record. Their machine was busy with other work. An audit of 90 s with 17 faults of relays found no violation.

After the loss of a zone, a third of the displaced clients had stayed on their home nodes, because the delegate that their id selects was down. The leaders then got more batches.
Such a client now gets a random confirmed delegate, which lowers the last model row to 65; 61; 68.

## Still open

- **5,000 TLS writers on 56 servers still collapse** in the model, with 19 connections each. Its servers handle handshakes in arrival order, while a real one limits them per iteration.
  A client pings three more seeds every 250 ms until it is bound, which is one remaining source of connections.
- **"20 routes" either recovers at once or fails tens of thousands of inserts,** in both builds, behind one saturated server. Four seeds do not show whether
  the changes made that more likely. Restoring the pacing rule helped neither bad seed; restoring the hysteresis helped one.
