# Placement under saturation

Three problems, first reproduced in the fleet model at f747fc0, with one run each.

| Problem | Arguments of `rpstore_fleet_model` | Failed | Completed moves | Refused offers |
|---|---|---|---|---|
| Moves between saturated nodes | `cold-start-small --probes` | 15,211 of 134,750 inserts | 34 reliefs, 12 rotations | 217 |
| A slow first spread | `busiest-route-small --probes --slowdown 1.25 --speed-ratio 2.5 --insert-rate 36000 --writers 5000 --scan-rate 240 --servers 56 --ramp-up 1 --warmup 0 --duration 12 --profile any-route` | 150,856 of 402,804 inserts | 32 reliefs, 9 spreads | 89 |
| 256 loaders on an empty file | `bulk-load --servers 30 --duration 10 --probes` | 4.4 million attempts, for 4.7 million stored records | 53 divisions, 69 reliefs | 506 |

We call the second scenario "cold and slow". Unless stated otherwise, the remedies below were measured on 99b72c9, and figures are failed
inserts for seeds 1 to 3. Many runs either recover or collapse, so small changes move these figures a lot.

## Moves between saturated nodes

Saturated nodes were compared by the requests that they complete, so the slowest could look like the best target.
**Kept:** a node that is over 70% busy refuses reliefs and rotations unless its busy fraction is under 0.85 times the source's.

| Scenario | Figure | Without | With |
|---|---|---|---|
| `overload-small`, seeds 1 to 8 | Failed, thousands | 68, 0, 0, 21, 50, 0, 10, 81 | 98, 0, 0, 0, 0, 0, 0, 22 |
| | Handoffs | 93 to 167 | 42 to 91 |
| The same, seeds 11 to 16 on 1e7b655, after the choice | Failed, thousands | 24, 0, 91, 103, 5, 86 | 0, 0, 88, 93, 0, 84 |
| | Insert p50, ms | 153, 160, 199, 202, 169, 187 | 121, 94, 166, 166, 145, 142 |
| | Handoffs | 86 to 158 | 24 to 90 |
| `cold-start-small` | Failed | 8,677; 121; 340 | 8,531; 114; 285 |
| | Handoffs | 64, 40, 54 | 31, 32, 36 |
| `busiest-route-small`, on 1e7b655 | Failed | 13,423; 93; 0 | 16,001; 841; 0 |

**Wrong guess:** that these moves cause the failures of a cold start. Over a third fewer handoffs changed almost nothing there.

## A slow first spread

We suspected the rate: a spread counted only writes that reach the group, and moved only half of the slots. For the offered rate,
relays reported how long requests had waited, and twice the mean number of waiting writes was added to the measured rate. For the final
number of groups, the source handed off blocks of the final size one after another. **Nothing was kept.**

| Variant | Cold and slow | `busiest-route-small` |
|---|---|---|
| Unchanged | 21,326; 30; 1,306 | 15,535; 132; 0 |
| Offered rate | 9,689; 27,092; 2,638 | 3,247; 0; 0 |
| Final number of groups | 21,631; 43; 1,306 | Identical to the first row |
| Both | 27,778; 27,092; 13,429 | 3,892; 0; 0 |
| A cut 2 s ahead instead of 1 s | 401; 0; 4,639 | |
| All three | 19; 32,962; 13,926 | |

A trace of the 27,092 showed another cause. The busiest tail's spread was accepted 1.5 s after the start, but the target's leader
was 100% busy with a queue of 700 ms. Each step of the handoff waited there, and the range froze only after 6 s. The
target had accepted because its counted load was far below the source's. We suspect its work as a relay, which is not counted.

So we let busy targets refuse spreads too. That helps where idle targets exist, but in an overloaded cluster a spread to a busy target seems better than none.

| A spread is refused | Cold and slow | `overload-small`, thousands, seeds 1 to 5 and 8 |
|---|---|---|
| Never (the kept rule) | Not run; see the first row above | 98, 0, 0, 0, 0, 22 |
| By the kept rule, with the leader's current busy fraction | 0; 0; 430 | 84, 25, 68, 0, 82, 64 |
| If the leader's queue delay exceeds 50 ms | 0; 0; 978 | 93, 24, 41, 0, 39, 72 |
| If it is over 70% busy and a tenth above the mean | 0; 0; 978 | The same |
| By its current busy fraction, but the first target must accept if all refuse | 13,812; 0; 1,017 | 47, 1, 0, 0, 27, 69 |
| If the leader is over 85% busy; reliefs and rotations too, instead of the kept rule | 0; 0; 728 | 67, 79, 52 |

Untried: ranking a spread's targets by their busy fraction, which a relay without requests of its own does not report yet. The offered rate
deserves a second trial after that, since it helped where the load rises slowly.

## 256 loaders

The median server was 82% busy in second 1, and 87% to 91% afterwards. Three quarters of the failures came after second 1, so
a faster division alone would not remove them. This run has 200 Mbit/s links, and its 1.15 million records in flight are over
2 s of the cluster's goodput. It is thus also a plain overload; a test of placement needs more servers or a longer timeout.

Credits limit a bulk stream to the rate that its leader sustains, so a leader with many waiting loaders has about the load of
one with few. Untried: count the bytes that wait for credits as load.
