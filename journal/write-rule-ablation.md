# Which of a client's write rules gain anything

The rules of [client-flow-control.md](client-flow-control.md) had 39 tuned constants (first reported as 35), most of them added after one failed run and never
measured alone. The aim was about 14. **22 remain** after [a second round](#a-second-round), plus the two of the budget class that hedges use too.

## Method

A throwaway build switched off one rule at a time in the [fleet model](fleet-model.md), and for most rules also in the client's unit tests. Figures are of seed 1 unless several are listed.

| Load | Arguments of `rpstore_fleet_model` |
|---|---|
| Overload | `light-load --servers 24 --slowdown 2 --routes 2000 --preload 200000 --set bucket-capacity 512KiB --profile any-route --writers 150 --insert-rate 70000 --scan-rate 40 --warmup 5 --duration 10` |
| Cold | `cold-start-small --writers 3000 --servers 16 --insert-rate 8000 --preload 300000 --duration 8 --warmup 0` |
| Hot | `busiest-route-small --scan-rate 30 --fault pause --fault-time 8 --duration 12` |
| Zone | `light-load --servers 24 --routes 2000 --preload 200000 --set bucket-capacity 256KiB --profile any-route --writers 200 --insert-rate 12000 --scan-rate 40 --fault power-loss --fault-target zone --fault-time 5 --warmup 5 --duration 9` |
| Bulk | `bulk-load-small --duration 10` |

## Deleted

| Rule | Constants | With it | Without it |
|---|---|---|---|
| Timeouts double after each member was tried, up to four times and half of the call's timeout | 3 | Cold, seeds 1-3: 100,475, 104,415, 90,857 messages; insert p99 842, 2,605, 191 ms | 100,304, 104,684, 90,857; 876, 2,876, 191. Overload within 0.1% |
| A retry budget larger than that of the hedges | 3 | Overload, seeds 2-3: 315,264 and 325,183 stored | 315,767 and 324,782. Cold and zone identical |
| Look-ups have their own interval, which grows with the stall | 2 | Cold: 3,020 look-ups; hot: 1,433 | 3,099; 1,630 |
| A higher minimum backoff after `overloaded` | 1 | | Cold and hot identical |
| An unreachable leader is probed only if it is fast | 1 | Cold: 4 probes | 7 |
| Twice the previous wait for a credit is no stall | 1 | Bulk: 2,193 look-ups | 4,852 with no allowance; 2,708 with the wait itself, which is kept |

These were replaced by values that exist anyway, and measured only together with the rest:

- Backoff had two upper bounds, 1 s and a tenth of the timeout. It has one of 500 ms, which is the same for writes with the default timeout.
- Look-ups were suspended for at most 4 s. The bound is now the client's timeout.
- No write was sent in the last 4% of its timeout, or the last 20% under overload. The margin is now the stall threshold, up to 20%.

The other two constants belonged to the [I/O thread](#a-saturated-io-thread).

## Kept

| Rule | With it | Without it |
|---|---|---|
| Two requests in flight for a slow group | Overload, seeds 1-5: 414, 168, 333, 722, 999 unknown outcomes | 200, 339, 670, 3,041, 2,268 |
| The slot limit outlasts the pauses by a second | The same runs: 322, 315, 325, 295, 315 thousand stored | 337, 296, 309, 274, 279 |
| Slots | Overload: 322 thousand stored, scan p50 33 ms | 306, and 67 ms |
| `retry_after` raises the stall threshold | Cold: 3,020 look-ups | 5,734, and `SaturationTest` has 14 elections |
| Look-ups are suspended after three nodes ignored one | | Cold identical, but a silent cluster gets more messages than its test allows |
| Fast retries | | Zone unchanged, but the test of a crashed leader's failover fails |
| Single mutations are shed early in a lasting overload | Overload, seeds 1-3: 44, 68, 78 thousand failed | 7, 20, 25 thousand at the same goodput, but the rest is still queued when the run ends, and outlasts the overload |

**Two wrong guesses.** The first two rules were deleted because seed 1 was better without them, and restored after four more seeds. One seed of an overload varies by about 10%, so the
single-seed rows above are weak evidence, except where the runs are identical. And the latest `retry_after` alone, up to a third of the timeout, looked like a simpler
threshold. `SaturationTest` then had 11 elections.

All changes together, with the late replies below: overload stored 322, 302, 296, 306 and 308 thousand (2.5% fewer than before), with 598, 378, 274, 438 and 332 unknown outcomes (23% fewer).

## A second round

The same method and loads, on later builds. Two constants went, and [the admission of batches](batch-admission.md) added one. The aim of 14 is still missed.
Reads and writes already share the types of their budget and their latency estimator, so merging those would remove no constant.

| Change | With the constant | Without it | Verdict |
|---|---|---|---|
| A late reply is awaited for the client's timeout, instead of eight attempt timeouts | Overload, seeds 1-3 | Identical; cold and hot within 0.3% | **Deleted** |
| The slot limit outlasts a pause by the attempt timeout, instead of 1 s | Overload, seeds 1-6: 328, 308, 309, 285, 321, 345 thousand stored; 3,583 unknown outcomes | 334, 304, 317, 306, 341, 345; 1,219 | **Deleted** |
| A node holds a credit request for the attempt timeout, instead of 1 s | Bulk, seeds 1-3: 433, 456, 511 thousand; overload 328, 308, 309 | 421, 453, 504, with 8% more messages; 300, 320, 291 | Kept |
| A look-up's timeout is the length of its rounds, 400 ms | Hot, seeds 1-3: p99 2,764, 1,788, 534 ms | 3,175, 2,013, 794 | Kept |
| The stall threshold adds `retry_after` once instead of twice; or the estimator takes it as latency | `SaturationTest`: 6 elections | 13; 17 | Kept |
| Backoff is always the whole time since the first failure | | A crashed leader's failover takes 77 ms, and its test allows 70 | Kept |
| A slow group has one request in flight instead of two | Hot, seeds 1-5: 38, 23, 0, 0, 1,440 failed | 73, 0, 0, 346, 2,148 | Kept |
| One pause starts the slot limit, instead of eight | Overload, seeds 1-3: 328, 308, 309 thousand | 323, 327, 294 | No gain shown. Kept, since `FewPausesLimitNothing` requires it, and no load combined a pacing group with dead ones |
| No immediate retries | Overload 323, 323, 327 thousand; hot 38, 23, 0 failed | 291, 352, 331; 555, 0, 0 | No gain shown. Kept, since scans use the rule too, and each misdirection would wait 2 ms |
| The stall threshold is at most a third of the timeout, instead of 2 s; backoff at most 250 ms | | Nearly identical; within the variation between seeds | Kept. The loads rarely reach these bounds, and none had a short timeout |

## Late replies

A request that timed out was sent again, and its own reply was then discarded. That reply now completes every call that lay wholly in the request, if it stored everything. The resend
continues and is deduplicated, so the traffic is the same.

| By itself | Discarded | Used |
|---|---|---|
| Cold, seeds 1-3: insert p99 in ms | 876, 2,876, 191 | 810, 1,438, 191 |
| Failed inserts there | 0, 4, 0 | 0, 0, 0 |
| Overload, seeds 1-3: unknown outcomes | 343, 718, 1,717 | 208, 619, 1,359 |

**A query for the outcome before a large resend is still not built.** Bulk resent no unanswered request. With 16 loaders and a paused leader, 6 of 5,928 messages were such resends, and in overload at most 0.2%.

## A saturated I/O thread

Calls overran their timeouts although each iteration started only 4,096 of them. The refusals had no such bound: each was a posted task with several allocations, so at a high enough rate
they took most of the thread and lengthened every iteration. Admission also stayed open until the oldest call was late, which admits more the higher the offered rate is.

Calls and refusals are now elements of vectors that the thread swaps out. A call is refused if the iterations before it, at the duration of the last one, take over a fifth of its timeout.
That needs no minimum backlog and no fraction of its own.

`client_benchmark --benchmark_filter=Saturated`: 104 clients, a 2 s timeout, three local nodes on a shared machine. The last two runs of each build alternated.

| Offered per second | Before: thousands stored per second; longest call in s | After |
|---|---|---|
| 320,000 | 140, 91, 178; 0.4, 0.5, 0.4 | 153, 147, 154; 0.7, 0.9, 0.7 |
| 640,000 | 15, 21, 51; **4.4, 2.6**, 1.6 | 134, 125, 134; 0.7, 1.0, 0.9 |

The overrun, first seen at 320,000, took twice that rate here. The price is a longer wait under saturation. A refusal still runs its callback on the thread, so callers that
outrun even those callbacks would be late.

## Client CPU per insert: still above 0.4.0

`rpstore bench --preload 0 --scan-rate 0 --warmup 0s --duration 6s --insert-rate 20000 --insert-threads 1`, the three builds at the same time, in µs per insert:

| Writers | 0.4.0 | Before | After |
|---|---|---|---|
| 1,000 | 26.9, 27.7, 29.5, 32.9 | 31.3, 34.0, 37.0, 41.6 | 32.4, 32.4, 36.1, 40.3 |
| 10 | 21.8, 21.0, 20.1 | 23.1, 23.6, 22.3 | 22.4, 23.0, 20.9 |

Two fewer allocations that cross threads gained about 2%, which is within the noise. The gap is 21% with 1,000 clients on one thread and 6% with ten. The profile is flat: `Image::Find`, `FindRoute`,
`FindLeader` and `FindOutbound` have 1.1% to 1.6% each, and mostly follow pointers. So the likely cause is cache misses on each client's own state, which the prefetching of 0.4.0 overlapped.
That code served only the load generator, and was not brought back.

## 256 bulk loaders

In `bulk-load --servers 60 --link-mbit 700 --loader-timeout-ms 5000 --duration 8`, 345,314 records of the loaders' first batches were refused. Waiting for up to 95% of the timeout instead of 80%
left 341,226. Of the refused parts, 88% waited for the credits of three groups while the cluster stored a million records a second. The limit is thus the balance between groups.
