# A saturated group that stays saturated

## Problem

On [408 servers](fleet-with-tls.md#408-servers), three servers of the busiest route stayed at 100% for minutes. They handled 5,000 to 7,000 packets a second and completed almost nothing.
A packet costs those machines over 100 µs before rpstore sees it, so only senders that send less can end that state.

**Wrong guess: that their hosts had slowed them.** Their steal time was 0 to 21% while they were idle or half busy, and about 35% whenever they were saturated. It follows a machine's own load.

**Second wrong guess: scan retries alone.** The three did get 330 to 620 scan requests a second, together twelve times the demand. But under `any-route`, two saturated servers had 8,000 packets
and 3 scan requests a second. Those packets were in no metric, so nodes now count messages by type.

## Reproduction

The fleet model got `--fault steal`. All figures below are from it.

    rpstore_fleet_model busiest-route-small --routes 1 --insert-rate 14000 --scan-rate 110 --slowdown 2 --speed-ratio 1.5 --preload 100000 \
        --ramp-up 8 --warmup 12 --duration 32 --fault steal --fault-time 13 --fault-duration 10 --steal-percent 70 --fault-target members --messages

One or two slowed replicas failed no request. With all three, the group was still saturated nine seconds after the fault. Every sender answered lateness with more messages:

| Messages at a member | Rate | Cause |
|---|---|---|
| Look-ups of the leader | 600 a second on 48 servers, and **4,400 on 300** | Each relay asked both followers every 50 ms. Its clients took the late answers for its failure and moved to random nodes, so every node became a relay |
| Log entries from the other follower | 20 to 29 MB/s, for a log of 1 MB/s | Each late barrier started an exchange, which relayed the same 256 KiB again |
| Barrier requests and answers | Over 1,000 frames a second, with the exchanges | Each hedge and retry of a scan started a barrier |
| Resent writes | 22,000 duplicates in 20 s | Clients timed out on relays that still held their requests |

The first row grows with the cluster, which fits the real runs: 60 and 75 servers [recovered](slow-servers.md), and 408 did not. No real server's messages were counted in that state.

## Changes

Each now waits for an answer before it sends more. The table has the command above with one change removed, seeds 1 and 2. The fault is beyond the group's capacity, so some inserts fail in any case.

| Removed | Failed inserts | Failed scans | Small scans' p99, s |
|---|---|---|---|
| **Nothing** | 3,492; 12,744 | 0; 0 | 0.8; 2.0 |
| A follower relays one batch of entries at a time | 3,067; 17,426 | 0; 240 | 1.5; failed |
| One pending look-up per member; its answer is reused while queries continue; polls get the known route while both followers are late | 5,251; 18,893 | 0; 6 | 1.3; 4.5 |
| Relays look up through the delegates, and less often as a stall lasts | 2,228; 13,747 | 0; 1 | 1.0; 1.9 |
| A client keeps waiting for a write that a working node holds | 7,742; 21,744 | 0; 1 | 0.9; 2.9 |
| A client repeats no scan while all replicas have an overdue request | 3,922; 17,078 | 0; 0 | 1.2; 2.1 |
| Barrier requests to a late voter leave once per tick | 7,484; 22,153 | 0; 2 | 2.0; 3.1 |
| A saturated relay loses one client in two requests, instead of 16 | 5,404; 14,903 | 0; 0 | 0.7; 2.0 |
| All of them, and the leadership transfer below | 30,435; 34,397 | 432; 697 | Failed |

Schedules differ as much as most rows do. The third change cannot show on 48 servers, where most nodes are delegates anyway.
On 300 servers with a fault of 6 s, the first five changes took the failures from 41,615 inserts and 636 scans to 19,004 and none. The group was normal 3 s after the fault, instead of still failing at the end of the run.

Without any fault, `busiest-route-small --duration 30` includes a change of the busiest route. Seeds 1 to 3:

| | Failed inserts | Small scans' p99, ms |
|---|---|---|
| Before | 0; 71,839; 3,733 | 810; 733; 1,134 |
| After | 0; 1,194; 0 | 55; 176; 40 |

## A slowed leader

With 85% steal on the leader alone, inserts failed for the whole fault beside two idle followers. A hot group never changed its leader, and counted load cannot show that a follower would do better:
the group's own writes dominate both sides of the comparison.

| A leader that has been saturated for a second | Failed inserts with that fault, seeds 1 and 2 | Small scans' p99 with it, ms | The same p99 in six fast starts without a fault |
|---|---|---|---|
| Keeps its groups | 21,412; 18,175 | 126; 17 | 105 to 397, median 126 |
| Transfers them | 3,563; 7 | 169; 63 | 145 to 826, median 289 |
| **Transfers them unless its load has risen** | 3,569; 7 | 169; 64 | 105 to 219, median 125 |

A leader that a rising load has saturated needs a spread, which a transfer aborts. **The cost:** the waiting writes reach the successor at once, and delay its scans for a second.

## Elsewhere

| | Without all changes | With them |
|---|---|---|
| `contended-small`, seeds 1 to 4: small scans' p99, ms | 21; 24; 23; 16 | 19; 25; 21; 20 |
| The same: insert p99, ms | 150; 148; 145; 148 | 215; 136; 148; 153 |
| The same: handoffs, and leader changes | 81 and 11 | 96 and 16 |
| `bulk-load` and `bulk-load-small`, records/s | 760,000; 145,000 | 807,000; 152,000 |
| `bench/overload.py --factor 3` on real processes, five simultaneous pairs: goodput, thousands/s | 107; 80; 62; 47; 56 | 124; 61; 76; 32; 92 |

The last row ran on a busy host, and its builds also differ in other work, so it would show only a large change.

## Rejected

| Idea | Result |
|---|---|
| A saturated node refuses spreads | No gain was visible among the other changes; not measured alone |
| No term check to a saturated second follower | Dropped with the unconditional transfer, in a build whose `contended-small` had slower scans; not measured alone |
| A leader accepts 1.25 instead of 2 times its number of relays | 5 to 11% fewer batches in three runs, and no clear change of its packets or of latency |

## Open

- **Two replicas that cannot keep up with the log.** With 85% steal on both followers, 15,000 to 36,000 inserts and about 300 scans fail in 10 s. A handoff needs five of their commits, and placement sees only the writes that complete, so the tail stays.
  It needs the offered rate, and a way to hand off future keys in one commit.
- **Packets per insert in steady load** are unchanged by design. On 408 servers, shared look-ups ran at 38 to 118 a second per server, and a regression over the servers attributes 700 to 850 of their 2,900 to 3,600 packets to them.
  Most belonged to the saturated groups. By arithmetic, the routes above the relays' threshold alone are 31% of the writes.
