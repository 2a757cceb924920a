# slow-replicas-saturate-group: slow machines keep a busy group (partly fixed)

**Found by** model-run benchmarks on the fleet, and [in its model](../saturated-groups.md).

**Symptom.** A leader that loses most of its time to its host keeps its group while inserts fail, [as does one below 92% busy](../slow-leader-of-a-busy-group.md). With two slow followers, a hot group cannot hand off.

**Causes,** from traces of the model:

- Only a leader over 92% busy counted as slowed, and none whose load had recently risen.
- A saturated leader completes ever fewer requests. Its counted load then fell below every threshold, and lowered its estimated busy fraction too.
- Its moves never completed, and it waited for them before a transfer.
- Congestion was counted in samples, which the queue delays.
- Both followers had often given a leadership away in the last two minutes, and so took none.

**Fix.** These rules apply while the mean node is under 64% busy, so not in a cold start or an overload:

| A leader | Transfers after |
|---|---|
| Is congested, and 1.3 times as busy per unit of load as before | 2 s, or 1 s if saturated |
| Is saturated by an ordinary load | 2 s |
| Is congested, and has a follower that is less than 0.6 times as busy | 5 s. If it is saturated, also a hot group, and despite its moves |

**Results,** model-run, with all changes together. The first command is that of [saturated-groups](../saturated-groups.md#reproduction) with `--duration 26`, and the second is this:

    rpstore_fleet_model contended-small --servers 21 --routes 300 --preload 100000 --writers 100 --insert-rate 8000 --slowdown 1.7 --scan-rate 60 \
        --set bucket-capacity 32MiB --slow-period-rate 0.006 --long-suspension-rate 0 --ramp-up 2 --warmup 8 --duration 68

| By seed | Before | After |
|---|---|---|
| 85% steal on the leader: failed inserts. The first build lacks later changes to look-ups | 6,516; 7,914 | 81; 1,587 |
| Contended hosts: failed inserts | 0; 3,943; 5,632; 0; 4,704; 0 | 0; **4,697**; 1,643; 0; **4,762**; 0 |
| Insert p99 of the seeds without failures, ms | 131; 131; 121 | 123; 128; 112 |
| Their p99 of scans of up to 100 records | 27; 21; 21 | 21; 18; 21 |
| Of up to 40,000 | 63; 55; 51 | 53; 47; 52 |
| Transfers of all six | 27 | **50** |
| `busiest-route-small --duration 12 --warmup 0`: insert p99, ms | 524; 247; 1,355; 614 | 524; **278**; 1,355; 614 |

**Tried.** The ping before a transfer took a saturated leader up to 2 s. Without it, the first row had no failure, and seeds 2 and 3 of the second had 2,636 and 1,094.
But three nodes under one burst, which had only old samples of each other, then held two elections in `ClientBurstTest`, so the ping stays.

**Open.** A leader whose queue has grown for a few seconds has no follower that counts as caught up, and then keeps its group. In seed 2, a node that led nothing also stayed saturated while it applied almost no write; that was not traced.

**Two slow followers stay open.** With 85% steal on both for 25 s, seeds 1 to 3 fail 65,307, 73,886 and 79,478 inserts. [A trial](../slow-quorum.patch) moved all writes off a group whose followers are saturated while its leader is not.
It began the tail's handoff 2 to 4 s into the fault, and failed 68,371, 74,573 and 79,615: each commit of the handoff waits in the followers' queues, which grow to 3 s. So the obstacle is the handoff, and not the decision. It needs fewer commits, or priority over the followers' other work.

**Tests.** `SaturatedLeaderTest`, `DecisionTest.MachineThatAnOrdinaryLoadSaturatesGivesAwayAGroupThatCompletesNothing` and `DelayTrackerTest.CongestionTimeIncludesTheDelayOfItsSamplesButNoStall`. `HotRouteTest.TailLeavesAGroupWithTwoSlowedFollowers` is the expected failure.

**A zone's crash** needed no change. On 60 modeled servers (seeds 1 and 2), no survivor led more than four groups half a second after the others had noticed it, at a mean of three.
