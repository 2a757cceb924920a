# Placement at rest

## Problem

Without a fault, 100 one-core servers made 393 handoffs, 262 leadership transfers and 41 elections in 110 s, and 5 to 7% of the scans were forwarded. In a later run, 232 of
233 handoffs were load transfers. With 5,000 writers of any route, each move costs thousands of forwards. There were three causes.

- Any node above the mean load gave ranges away, even on a cluster that was 11% busy.
- So did any node over 70% busy. That follows the host: 3% of the servers lose over 40% of their core at any time, for 10 to 60 s.
- Winning a leadership opened a minute in which leaderships could move, so each transfer allowed the next. 181 of 303 changes returned to the previous leader.

## Design

`DelayTracker` separates congestion, a queue that lasts, from stalls. The remedy then depends on the cause, and a dearer one waits longer.

| Evidence | Remedy | After |
|---|---|---|
| Congested, with a load far above the mean | Ranges move | 0.3 s |
| Congested, with a load above the mean | Ranges move | 3 s |
| Congested, and busier than the others | Leaderships leave, and stay away for two minutes | 5 s |
| The same, at an ordinary load | Ranges move | 60 s, which outlasts most steal episodes |
| A stall of over 200 ms | Balancing gives the node no leadership for minutes | |
| Stalls of over 100 ms on a tenth of the nodes | The election timeout grows by up to 400 ms | |

The transfer period is gone, and so are transfers between nodes whose leader counts differ by one. Spreads keep their rule, since a hot tail on a busy node is its own cause.

The threshold for a queue is only 2 ms. Servers in a steal episode paced a fifth of their writes, yet their mean queue delay was 4 to 6 ms, against 0.9 for all: most waiting precedes the
kernel's timestamp. The lateness of the sampling timer shows stolen time directly, so it counts too.

The election timeout adapts because a stall and a failure look alike until the stall ends. A fixed longer timeout would slow every failover, also on quiet machines. A crash still resets connections and elects at once.

## Results

The [fleet model](fleet-model.md#contended-hosts)'s `contended-small`: 24 servers for 45 s, seeds 1 to 3. Its file is so small that rotations are several times as frequent as on the real servers.

| | Before | After |
|---|---|---|
| Load transfers | 23; 34; 31 | 12; 7; 10 |
| Rotations and rebalances | 0; 1; 1 | 10; 12; 15 |
| Leader changes, including transfers | 11; 1; 27 | 3; 3; 1 |
| Scans with a forward, % | 0.6; 0.7; 0.5 | 0.4; 0.3; 0.2 |
| Insert p50, ms | 25; 27; 27 | 31; 32; 32 |
| p99 of scans of 10,001 to 40,000 records, ms | 48; 71; 49 | 80; 68; 83 |

The last two rows are the price. Less even groups more often exceed the rate at which they get relays, so 36 to 46% of the writes were relayed instead of 16 to 24%.

Failed inserts did not change beyond the difference between seeds: 1,206, 64 and 204 against 555, 0 and 699 in `cold-start-small`, and 0, 0 and 22,310 against 0, 0 and 35,105 in `overload-small`. `bulk-load` stored the same rate within 1%.

100 real servers, in 80 s that begin during the recovery from a cold start, one run each. The later builds also have other changes, of which refreshing readers' images lowers the forwards too.

| | Before | First version | Final rules, two builds |
|---|---|---|---|
| Elections | 18 | 0 | 1; 0 |
| Leadership transfers | 107 | 7 | 19; 34 |
| Handoffs | 239 | 99 | 47; 30 |
| Scans with a forward, % | 4.6 | 0.28 | 0.17; 0.09 |

Most of the remaining moves fall in the first half of the 80 s.

Twenty processes that grew to 280 MiB at 20,000 inserts/s (`bench/placement.py`, one run each, side by side) ended with a data max/mean of 1.22 before and 1.18 after. They moved 0.10 and 0.14 bytes per byte.

## What failed

**Waiting a second for congestion.** The first version needed 60% of the samples of about a second. In `busiest-route-small`, the busiest leader then had a queue of a second before its first move, and
each step of that handoff waited in it. Six queued samples in a row now suffice.

| Onset | Failed inserts, seeds 1 to 3 |
|---|---|
| 0.6.0's rules | 1,973; 0; 0 |
| About a second | 4,319; 0; 35,407 |
| 0.6.0's rules, on the later build | 0; 1,553; 0 |
| **0.3 s**, on that build | 0; 7,094; 0 |

The remaining failures of both rules have another cause: a slow machine saturates below the rate at which a tail counts as hot, so its spread comes seconds late.

**Absolute rules after a cluster-wide overload.** On 100 real servers, a cold start kept all of them saturated for 70 s. In the 80 measured seconds there were 1 election and 109 handoffs, against 18 and 239 for the
old rules on the same machines, but no leadership left a server with 48 to 62% steal time. We suspect two causes, since the logs show the congestion but not the reason for each refusal.

| Cause | Evidence | Change |
|---|---|---|
| Every follower had stalled during the overload, or was briefly congested, and so was refused | 52 transfers followed at once when a zone restarted with empty records | A congested leader ignores past stalls and the first second of congestion |
| Every node had been congested for a minute, so any that recovered later than the mean counted as a slow machine | Load transfers rose from 5 to 41 per 10 s during the recovery | The time counts only while a node is busier than the mean |

**A lower hot load for a congested leader.** On real servers, the busiest tail spread only 25 s after a cold start, since its saturated leader completed too few writes to count as hot. We let a tail spread at a quarter
of the hot load once its leader had been overloaded for 3 s. It made almost three times as many spreads for no clear gain, and was dropped. `busiest-route-small --duration 16 --warmup 0`, seeds 1 to 6:

| Rule | Failed inserts | Spreads |
|---|---|---|
| Load transfers without congestion, as in 0.6.0 | 1,752; 19,795; 0; 90,125; 0; 40,777 | 17 |
| **Kept** | 0; 3,000; 0; 86,755; 0; 0 | 20 |
| The lower hot load | 0; 2,583; 0; 87,236; 5,191; 0 | 57 |

Seed 4 had no failure on an earlier build, under either of the first two rules. We have not found which change it depends on.
The rules of clients and relays are not the cause: without them, seeds 1 to 4 fail alike. Two more rules only moved the failures to other seeds, and were dropped. Seeds 1 to 12, for 12 s each:

| Build | Seeds with failures | Failed inserts | In the worst seed |
|---|---|---|---|
| 0.6.0 with the fixes of lost writes | 3 | 10,918 | 4,563 |
| **Kept** | 6 | 52,248 | 44,545 |
| Half the hot load, on any busy member | 6 | 83,943 | 30,961 |
| Load transfers without congestion from a node with 1,000 writes/s and three times the threshold | 6 | 67,723 | 56,078 |
