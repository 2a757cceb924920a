# Placement under saturation

Three open problems, reproduced in the fleet model at f747fc0. Each is one run with the default seed. No remedy has been
built or measured, and the causes come from reading the code.

| Problem | Arguments of `rpstore_fleet_model` | Failed | Completed moves | Refused offers |
|---|---|---|---|---|
| Moves between saturated nodes | `cold-start-small --probes` | 15,211 of 134,750 inserts | 34 reliefs, 12 rotations | 217 |
| A slow first spread | `busiest-route-small --probes --slowdown 1.25 --speed-ratio 2.5 --insert-rate 36000 --writers 5000 --scan-rate 240 --servers 56 --ramp-up 1 --warmup 0 --duration 12 --profile any-route` | 150,856 of 402,804 inserts | 32 reliefs, 9 spreads | 89 |
| 256 loaders on an empty file | `bulk-load --servers 30 --duration 10 --probes` | 4.4 million attempts, for 4.7 million stored records | 53 divisions, 69 reliefs | 506 |

## Moves between saturated nodes

The median server was 99% busy in seconds 1 to 5, during which 10 of the 46 handoffs completed. No leader changed, so this run
does not reproduce the transfers seen on 450 machines. It also does not show whether the moves caused any failure.

`ShouldAcceptOffer` has no limit on the target's busy fraction. That fraction raises a node's load only above 1.1 times the mean,
which no node reaches once the mean exceeds 91%. Saturated nodes are then compared by the requests that they complete, so the
slowest may look like the best target. Untried: a target refuses reliefs and rotations unless it is clearly less busy than the source.

## A slow first spread

The first four seconds acknowledged 3,985 inserts, while the median server fell from 58% to 32% busy. A spread needs about
7,000 writes/s with their scans, and counts only writes that reach the group, not those waiting in relays and clients.
A group that is too slow therefore does not look hot. Each spread also moves only half of the slots, from 1 s ahead of the
insertion point, and the next waits until writes pass that cut. Sixteen groups thus take at least four seconds.

Untried: relays report the offered rate, and the first spread goes to the final number of groups.
[Blocks of the final size](spread-policy.md#handoffs-under-saturation) gained nothing without that rate.

## 256 loaders

The median server was 82% busy in second 1, and 87% to 91% afterwards. Three quarters of the failures came after second 1, so
a faster division alone would not remove them. This run has 200 Mbit/s links, and its 1.15 million records in flight are over
2 s of the cluster's goodput. It is thus also a plain overload; a test of placement needs more servers or a longer timeout.

Credits limit a bulk stream to the rate that its leader sustains, so a leader with many waiting loaders has about the load of
one with few. Untried: count the bytes that wait for credits as load.
