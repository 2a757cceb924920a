# Stalls that all nodes share

## Problem

On 408 servers with TLS, the slow scans of quiet dispatchers had asked every replica of a group. They were not spread over time: two seconds of each steady window held almost half of the scans
of up to 10,000 records that took over 50 ms (125 of 284 with `depots`, 288 of 620 with `any-route`). Those scans read unrelated routes, and in one such second 152 nodes logged congestion.
A hedge hides a stall only if the other replicas do not stall too. All measurements here are model-run.

| Scan p99 of the ten or nine quiet dispatchers, ms | `depots` | `any-route` |
|---|---|---|
| The whole window | 40 / 52 / 72 / 93 | 57 / 68 / 88 / 116 |
| Without those two seconds | 33 / 42 / 58 / 64 | 41 / 51 / 76 / 90 |

## Cause

The seconds were 10 s apart, at a multiple of 10 s from the start of the server processes, and 63 to 76 s after the start of the traffic. That is the transport's sweep, which closed every connection that had been unused for 60 s.
In a cold start, each server forwards requests to most others, and then no longer needs those connections. With `any-route`, the median server lost 306 sockets in the first sweep and 186 in the second.
With `depots`, the counts show no net loss, since the stall made leaders recruit relays, which opened connections; there the cause is inferred from the time alone.

A close costs each side packets and a TLS shutdown, and uses a network path that has been silent for a minute. The fleet model charges nothing for it, and 24 servers have too few connections, so neither had shown it.

## Options for the sweep

| Option | Outcome |
|---|---|
| **A transport closes one idle connection every 250 ms** | Chosen. Clients, whose connections expire after 10 minutes, need it too. The others stay usable meanwhile, and the limit on connections still holds |
| Only a random phase for the sweep | Each node would still stall for as long, alone |
| A longer idle timeout | Not built. It would only move the stall out of the benchmark's window |

The second row of the first table leaves out the worst seconds after the fact, so it is an estimate of the gain, and not a measurement.

## Periodic work

The servers had started within 0.3 s of each other, so their timers of 1 to 10 s fired together. Apart from the sweeps, the `depots` window had about 30 congestion messages per tenth of a 2 s cycle, but 68 to 96 in the three tenths
that began 0.2 s after the servers' phase. The real event loop now gives each repeating timer of at least 1 s a random phase. The simulator does not, since it charges no CPU time for that work.
No costly work with a period of 2 s was found, so the hosts may cause that peak. If it remains with random phases, they do.

## Connections between followers

Two followers exchange messages only when a read needs them, so their connection expired, and the first hedge past a stalled leader waited for a handshake. A follower with requests now sends its load to the other one every 10 s.
This was found by reading and confirmed in a simulation of 30 nodes. Its gain is not measured, since the nodes of a small fleet are connected anyway.

## What remains: two stalled replicas

The fleet model, with its steal slices changed to between 2 and 100 ms and a throwaway trace of each request:

    contended-small --servers 30 --suspension-rate 0.7 --slow-period-rate 0.007 --duration 36 --warmup 6 --scan-rate 240 --insert-rate 3000 \
        --slowdown 1 --speed-ratio 1.5 --writers 30 --ramp-up 1 --dispatchers 4 --set bucket-capacity 32MiB

In a sample of 14 large scans over 45 ms, 10 had a group with two replicas suspended at once. The others waited in CPU queues, some after a single stall. A read needs two of three replicas, so no hedge delay changes the former.
The probe needs one machine, and picks it at random, while scans go mostly to the busiest ones. On the 408 servers, the busiest route had a quarter of the logged slow scans, and three servers that often delayed it had 40 to 51% steal time.

| Variant, geometric mean of 4 seeds | p99, ms | Hedges |
|---|---|---|
| **Unchanged** | 15.5 / 21.8 / 45.2 / 50.4 | 1,122 |
| A hedge avoids a follower that has not answered the term check, if the other one has | 14.2 / 21.5 / 42.8 / 49.4 | 1,105 |
| That, and the third replica gets an early hedge too | 14.1 / 22.2 / 42.8 / 48.4 | 1,140 |
| That, and a hedge asks for the whole reply | 15.3 / 20.7 / 43.4 / 50.3 | 1,090 |
| That, and a leader that was slow still gets first requests | 14.8 / 22.3 / 43.0 / 49.3 | 1,182 |
| That, and earlier hedges of follower reads and to busy replicas | 14.3 / 22.0 / 42.4 / 47.4 | 1,132 |

None was adopted. The first gains about 5% (on 8 seeds, 19.5 / 24.8 / 47.7 / 48.8 became 18.2 / 24.1 / 45.2 / 49.5), but may deepen an overload.
With all members of a [saturated group](saturated-groups.md) slowed, 46,485 inserts failed instead of 39,215 on six seeds. Applied to early hedges only, 37,981 failed instead of 28,481 on four.
Single seeds vary far more than that, but both series point the same way.

**Wrong guesses:** an inflated hedge delay, and the budget. The slowest scans of quiet dispatchers had at most 0.5 refused hedges each, and two to eight that were sent.
What could still help is placement that keeps two slow machines out of a group with many reads.
