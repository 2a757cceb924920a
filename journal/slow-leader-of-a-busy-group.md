# A slow leader of a busy group

## Problem

On 200 servers with TLS, 100,000 inserts and 670 scans a second, placement was [still not at rest](placement-at-rest.md), and scan p99 was far above the probe's.
The suspicion was that the moves cause that gap. All figures are model-run, from the servers' logs of one run.

## The moves are not the tail

| Logged reason, in about a steady minute | `any-route` | `depots` | Would a user have missed it? |
|---|---|---|---|
| `relieve` | 82 | 70 | Partly. Four nodes made 64 of the 82, in bursts of ranges with a median of 70 KB. Three of them had logged congestion at 75 to 87% busy, two with throttled writes |
| `rotate`, `rebalance`, `merge` | 16 | 15 | Not within a minute, but they keep the disks even |
| `spread` | 4 | 1 | Yes: the busiest routes change |
| Transfer: slower or congested | 18 | 15 | Yes, see below |
| Transfer: number of leaderships | 3 | 2 | No |

With `any-route`, 0.63% of the scans had a forward. The slowest 1% of the two small classes had 0.07 to 0.08 forwards each, and spent 1.5 of their 68 to 85 ms in look-ups.
So even removing every move would hardly change the p99, and no cause was removed. Making `relieve` wait [has failed inserts before](placement-at-rest.md#what-failed).

## One move was missing

Three servers delayed 163 of the 400 slowest scans. They were the group of the busiest route, whose scans had a p99 of 92 / 126 / 114 / 195 ms against 42 / 46 / 86 / 107 for the others.
Its leader lost 66% of its time to its host, and was congested for over 70 s. Its followers lost 8 and 14%.

No rule applied. A congested leader needed a follower with less counted load even after the transfer, which is impossible if one group is most of the work. The rule for a slowed machine needs 92% busy, and it averaged 90%.
When that rule did apply, the group's logged slow scans fell from 5.0 to 1.1 a second, and the cluster's insert p99 from 250 to 360 ms to 140 to 180, after 640 in the five seconds of the transfer. The tail was also spread again in that second, so this is no controlled comparison.

**[Tried](slow-leader-of-a-busy-group.patch), and not adopted.** A leader that has been congested for over 4 s also accepts a follower that is not busy, and 20 points less busy than itself. It takes no leadership back for two minutes, which bounds the transfers of a group that saturates any leader.

    rpstore_fleet_model contended-small --servers 15 --routes 1 --preload 200000 --writers 200 --insert-rate 4000 --scan-rate 60 --dispatchers 2 --profile any-route \
        --duration 52 --warmup 12 --slow-period-rate 0 --long-suspension-rate 0 --set bucket-capacity 32MiB --fault steal --fault-time 12 --fault-duration 40 --steal-percent 40

| p99, ms, seeds 1 to 4 | Before | After |
|---|---|---|
| Inserts | 207; 166; 139; 202 | 131; 139; 126; 169 |
| Scans of up to 100 records | 43; 30; 37; 61 | 36; 30; 33; 46 |
| Up to 10,000 | 43; 39; 38; 54 | 34; 34; 33; 43 |
| Up to 40,000 | 70; 61; 75; 77 | 64; 57; 75; 74 |
| Up to 50,000 | 94; 85; 90; 83 | 62; 85; 90; 72 |

**Cost.** Without the fault and with `--slowdown 3`, the group congests any leader. Seeds 1 to 3 then made 3, 1 and 0 transfers instead of none. The insert p99 was unchanged, and that of scans of up to 40,000 records was 157, 112 and 160 ms instead of 121, 88 and 160.
Extending the rule to groups that count as hot changed none of the four seeds above, and was dropped.

A build with this rule and changes to the client then [was the worst of four](congested-clients.md#why-it-was-not-adopted) on 200 servers, in one run each. Further transfers during a cold start or a zone's failure could explain that,
so the rule needs a run of its own. Steal time would tell a slow machine from a busy one better than the busy fraction does, but a node does not report it.

## What remains

- **A slow leader** below 92% busy keeps a group that is most of its work.
- **A slow follower.** Even with the rule, the model's small scans have a p99 of 30 to 46 ms, against 16 to 20 without the fault at a higher rate. A read needs two replicas, so with one slow machine it waits for each stall of the other two.
  The probe needs one machine. Moving the tail away was not built: no target can take five times a node's mean load by the rules of `relieve`.
- **Scans wait for stalls, not for work.** The slowest 1% of the smallest class with `any-route` sent 2.8 hedges and spent 33 ms on abandoned requests, 20 in transfer and 9 in the barrier. The servers' queues, disks and decoding took under 1 ms together.
  They read 2.5 groups against 1.1 for a typical scan, because a spread tail makes each scan ask every sibling, and the slowest decides.
- **The dispatchers' own machines.** With `depots`, two of eight lost 27 and 38% of their time. The other six had a p99 of 26 to 32 ms for the smallest class, with a probe of 6 to 14, and 52 to 90 for the largest, with a probe of 38 to 81.
