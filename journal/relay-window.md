# The relays' window, and neighbor relays, in a cold start

## Problem

On [408 servers](fleet-without-amplification.md) an `any-route` cold start failed 803,000 inserts, and a zone's crash 24,000. Nothing said what the servers did meanwhile, so the fleet benchmark now saves their metrics every 5 s.
All figures are model-run. One run on 200 one-core VMs, with TLS, 3,400 writers and 100,000 inserts a second:

| Seconds | 0 to 5 | 5 to 10 | 10 to 15 | 20 to 25 | Steady | 5 to 10 after a zone's crash |
|---|---|---|---|---|---|---|
| Failed inserts, by start | 2,217 | 1,083 | 3 | 0 | 0 | 766 |
| Median server: % busy | 76 | 90 | 85 | 69 | 52 | 67 |
| Its packets per second | 4,500 | 5,900 | 5,500 | 4,000 | 2,750 | |
| Mean server, per second: relayed writes; their batches | 457; 339 | 470; 360 | 424; 278 | 322; 135 | 230; 50 | 474; 155 |
| Handshakes | 96 | 91 | 94 | 63 | 5 | 16 |
| Look-ups from clients | 83 | 39 | 29 | 26 | 8 | 42 |

Of all 4,833 failures, 84% were `overloaded`, and 81% on three of the busiest routes. **A busy cluster did not fail inserts everywhere: it starved its hot groups.**

## Reproduction

The fleet model charged nothing for pure ACKs, which are half of the packets of a write that is relayed alone. It now does, so its earlier figures are not comparable. It also needs the real rates and enough servers:

    rpstore_fleet_model cold-start --tls --servers 176 --insert-rate 88000 --scan-rate 100 --preload 1000000 --set bucket-capacity 768KiB \
        --routes 20000 --writers 2200 --duration 7 --slowdown 1.9

## Cause

A leader bounds the bytes that relays have in flight to it, at 384 KiB when it is busy. Every sender whose batch had two requests got an equal share, and in a cold start that is every node.
A trace of the busiest group (seed 2), which was offered about 8,000 writes a second:

| Second | Share per batch | Relays | Writes served per second |
|---|---|---|---|
| 1 | 4.7 KB | 32 | 2,700 |
| 2 | 2.3 KB | 16 to 32 | 3,400 |
| 4 | 4.2 KB | 16 | 1,250 |
| 6 | 5.6 KB | 8 | 750 |

Other traffic made the leader's latency 0.7 s, and the window throttled only the writes that were cheapest to serve. The leader then cut its relays to fit the rate that it saw, and placement saw no hot group to spread.
That group had 95% of the failures. The share falls with the number of servers. The trace is the model's; the VMs' metrics fit it, but do not show the share.

## Changes

Failed inserts in the 7 s. A write fails only after 5 s, so a variant can postpone failures, and the completed inserts are given too.

| Each row includes the one above | Failed, seeds 1 to 3 | Completed, thousands |
|---|---|---|
| Before | 18,166; 13,261; 23,733 | 489; 499; 493 |
| **Only a sender whose batch exceeds half of the limit takes a share** | 3,374; 1,005 | 502; 511 |
| **A group that starts with relayed writes gets relays by its rate, and a busy delegate takes no clients from less busy relays** | 2,114; 1,016; 7,681 | 519; 529; 520 |
| **Neighbor relays** | 4,344; 8,690; 7,522 | 535; 509; 510 |

The two rules of the third row were measured only together. They save 10% of the connections.

With *neighbor relays*, the nodes form classes of about 16, and a client of 24 or more leaders reaches a new one through its own node of that leader's class. A leader thus hears from 16 relays instead of all.
A busy leader lets their batches fill for up to 120 ms, and admits as few as one in eight of their clients' connections. These parts were not measured separately.
In the model they save 33 to 42% of the batches and 4 points of the median server's CPU time, but fail more inserts than the third row.

The next table is without neighbor relays.

| Elsewhere, by seed | Before | After |
|---|---|---|
| One route at 30,000 inserts/s from a cold start, 48 servers: failed inserts | 636; 300; 121 | 0; 11; 0 |
| The same: connections | 7,300; 8,600; 7,800 | **12,100; 12,700; 12,200** |
| 70% steal on a hot group's members for 5 s: failed inserts | 562; 0; 0 | 0; 0; 0 |
| A zone of 90 servers crashes: insert p99, ms; none fails | 894; 748 | 397; **1,007** |

**Cost:** senders just below half of the limit are not counted, so the bytes in flight can exceed the window.

## On the VMs

200 servers and 3,400 writers, in this order on the same machines:

| Build | Failed inserts in seconds 0 to 10; 10 to 40 | After a zone's crash | Batches per server and second, in seconds 0 to 5; 5 to 10 | Steady insert p99, ms |
|---|---|---|---|---|
| The third row | 2,121; **4,906** | 0 | 347; 360 | 173 |
| **With neighbor relays** | 1,392; 22 | 5 | 218; 250 | 134 |
| Before | 2,812; 68 | 0 | 337; 342 | 198 |
| A trial of [another rule for transfers](slow-leader-of-a-busy-group.md) | 10,293; 606 | 4,025 | 336; 359 | 313 |
| **With neighbor relays** | 2,101; 0 | 0 | 223; 243 | 134 |
| The third row | 425; 0 | 0 | 354; 362 | 110 |

**Two runs of one build differ more than the builds do, so these runs show no gain in failures for either change.** The window's fix alone had the best run and nearly the worst.
Half of the latter's failures were on a route that became the busiest during the cold start. Starting such a group with few relays is a suspect; that was not tested.

Neighbor relays were kept because they save a third of the batches in both runs, and because that build failed fewer inserts than the one before in both runs and on all three seeds.
No build has run on more than 200 servers, where both changes should matter more.

## Rejected

| Idea | Failed | Completed, thousands | Why |
|---|---|---|---|
| Four times the window (against the second row, seed 1) | 5,635 | 500 | The queue moves to the leader |
| A relay sends up to six batches rather than refuse a write that has waited (likewise) | 2,102 | 473 | The batches cost more than the refusals |
| Both, with three times the window (against the third row, seed 3) | 10,799 | 495 | |

Neighbor relays were built first, and without the window's fix they doubled the model's failures.
Smaller models misled too: with slower machines and lower rates, few groups are hot and no batch fills.

## What remains

The VMs' figures here are from before the changes. With them, a cold start still fails inserts. In the first run, three quarters ended as `outcome_unknown`, and few were on the hot routes. They were not traced.

- **Cold start.** In seconds 5 to 10, batches of 1.3 writes add 1,260 frames a second to a server, and by estimate as many ACKs: four fifths of its extra packets. Handshakes are most of the rest.
  The model's remaining failures are in the few groups with a member that is 98% busy. Placement refuses 6,000 offers to move their load, since every target is busy too, and it spreads no route below 7,000 writes a second.
- **A zone's crash.** The survivors' batches triple, and their look-ups rise to 40 to 80 a second, while each leads half as many writes again. The model does not reproduce the VMs' failures.
- **Insert p99** was 267 ms in the steady load, and p95 101 ms. It was 252 to 289 ms on every writer machine, whatever its own steal time, so the servers decide it.

  | Leader's steal time | Servers | Share of the writes | Of those, over 100 ms inside the leader |
  |---|---|---|---|
  | Under 10% | 144 | 81% | 0.2% |
  | 10 to 30% | 39 | 17% | 1.5% |
  | More | 17 | 2.8% | 27% |

  That is 1.2% of all writes, and alone misses the target. The other 4% wait outside the leader's clock: 46% of the writes pass a relay, which holds them for up to 48 ms and may be stalled too.
  A limit of 12 ms changed the model's p99 from 284 and 153 ms to 139 and 145 (`contended-small --tls --routes 100 --preload 200000 --warmup 10 --duration 28`).
  It misses the target too, and takes 35 to 42% more batches, so it was not adopted.
