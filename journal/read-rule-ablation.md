# Which of a client's read rules gain anything

[Load control](../docs/internals/load-control.md#a-clients-reads) counted 23 tuned constants for reads, without naming them. **The code had 33**: 6 for the budget, 21 for hedges
and retries, and 6 for the choice of a replica. Ten were deleted, so the count is 23 again, and the page now names each. The aim of 40 for all of load control is still missed.

## Method

A throwaway build switched one rule at a time, in the [fleet model](fleet-model.md) and in the client's unit tests. Most loads change this one:

    rpstore_fleet_model light-load --servers 18 --routes 12 --preload 500000 --profile any-route --writers 100 \
        --insert-rate 6000 --scan-rate 200 --dispatchers 4 --warmup 4 --duration 20 --set bucket-capacity 16MiB

| Load | Changes |
|---|---|
| Large | 8 dispatchers, 100 scans/s. A quarter have 48,000 records, the others 50 |
| Suspended | 2 dispatchers, `--suspension-rate 2.5` |
| Busy | 20 dispatchers, `--slowdown 2 --speed-ratio 3 --suspension-rate 0.5`, 16 s |
| Pause; zone | 20 dispatchers and the 8 s after the busiest leader pauses; 8 and the 10 s after its zone loses power |
| Burst | 9 servers, 3,000 inserts/s and 1,500 scans/s for 5 s, which saturates them |
| Surge | `overload-small --duration 9 --scan-rate 200 --surge-time 3 --warmup 3` |
| Cold | `cold-start-small --writers 200 --servers 16 --insert-rate 4000 --preload 300000 --duration 5 --dispatchers 1000 --scan-rate 500` |
| New | 3,000 dispatchers, 150 scans/s, 2,000 inserts/s, 512 KiB buckets, `--suspension-rate 0.5`, 9 s |
| New and wide | 1,000 dispatchers, 12 scans/s of the sizes of "large", 500 inserts/s, 300,000 records of 4 routes in scattered 32 KiB buckets |

Two figures with a slash are the p99 in ms of scans of up to 10,000 records and of larger ones, pooled over the seeds. Differences under 10% are noise, and more in the
saturated loads. Those also count only the scans that ended within the run, so the number of completed scans is the better measure there.

## Deleted

| Rule | Constants | Load and seeds | With it | Without it |
|---|---|---|---|---|
| A stripe's hedge delay is at least 20 ms instead of 10 | 1 | Large, 3 | 16 / 55 | 16 / 53 |
| | | Suspended, 3 | 31 / 56 | 29 / 55 |
| | | Busy, 6 | 54 / 133 | 46 / 125 |
| A miss's delay grows eightfold per hedge instead of twofold | 1 | Cold, 8 | 15,929 completed | 15,557, with 6% more hedges |
| | | New, 3 | 143 / 251 | 146 / 255 |
| Until some node has answered, the delay is at most 1/32 of the timeout | 1 | Cold, 8 | | Identical. A client with several seeds now [pings them first](cluster-identity.md) |
| A busy fraction counts as at most 90% | 1 | Busy, 6 | 54 / 133 | 50 / 136 |
| | | Burst, 6 | 1,350 / 2,067 | 1,139 / 1,862 |
| | | Surge, 4 | 231 / 373 | 234 / 465 |
| A node without a load sample counts as the mean of 16 samples, at first 50%. Now it is not compared | 2 | Busy, 6 | 54 / 133 | 49 / 130 |
| | | Surge, 4 | 231 / 373 | 191 / 369 |
| A load sample lasts 2 s, instead of the 3 s of a suspicion | 1 | Busy, 6 | 54 / 133 | 53 / 121 |
| `locate` and a command's ping hedge after 50 ms to 1 s, with attempts of 3 s. Now they use a miss's delay and the client's timeout | 3 | Only the tests | | A new client's first hedge comes after 150 ms |

The mean had one use that the model, which has no gets, cannot show: it let a client that only gets keys leave a busy follower for one that it had never asked.
That follower is now compared with the leader instead.

## Kept

| Rule | Without it |
|---|---|
| 75 ms until the second reply | Cold, 3 seeds: 3,898 completed instead of 5,060. Until the first reply only: 4,556 |
| A miss starts with a doubled delay | 3,745 |
| Later hedges double the delay | 3,241 |
| Two bounds on the delay: 32 times its value, and 1/8 of the timeout | Without the first the model is identical, but a retry's delay grows with the timeout, which a new test checks. Without the second, `ScansOfAnUnreachableRange...` fails. One bound of 1/16 fails two tests, and doubles the burst's retries |
| A sample counts as at most twice the delay | `SuccessfulHedgesDoNotExhaustTheBudget` fails. Suspended: 33 / 55 |
| Second hedges may use half of the tokens | `RepliesThatQueueOnTheClientsLink...` fails |
| A reply postpones a hedge by a quarter of the delay | With the whole delay, 0.54% of the suspended load's scans exceed 50 ms instead of 0.39%, and 0.44% instead of 0.21% after a zone's loss. [No postponement](slow-machines.md#variants-that-were-dropped) was measured earlier |
| Only a reply that took half as long does so | With only replies to earlier requests, the same link test fails. With any reply, the burst improves from 1,598 / 2,391 to 765 / 1,461, by all but ending hedges. But a busy client would then never leave a dead node |
| Replies shrink as the budget fills; scans are refused with 1/16 of their timeout left | Two tests and one test of the budget fail |
| Over 32 requests or 768 KiB make a scan large | No change in the burst, which has no wide scans. Both values have other uses, so no constant would go |
| Retries without tokens are 5 ms apart | The burst is identical. The rule is for [finely spread ranges](simulator.md#retries-of-a-finely-spread-scan) |

**Choosing replicas by load is a trade-off.** It hides one saturated machine, but costs latency when writes saturate all of them. The cause of that was not traced. No variant won everywhere:

| Variant | Busy | Burst | Surge |
|---|---|---|---|
| **Idle less than half as much**, 9 seeds | 46 / 106 | 977 / 1,749 | 239 / 510 |
| The first request goes to the leader regardless | 49 / 123 | 1,071 / 1,915 | 193 / 363 |
| Idle 30 points less | 49 / 114 | 1,204 / 2,267 | 230 / 513 |
| No load signal, on the earlier build | 87 / 243 against 54 / 133, mostly from one seed of 6 | | 159 / 295 |

## A new client's wide scan

The last scan of `MassFailureTest/1` exceeded its 5 s on 15 of 120 [other schedules](other-schedules.md). A trace of its requests showed two faults of the client.

1. Each miss brought up to 64 KiB through up to three nodes, whose CPUs pay for every byte that they send and receive. The replies were thus slow and were hedged, and each hedge brought the same bytes again.
2. The first reply lists the bounds of the index pages, so that they can be looked up in parallel. The client applied them only to what the reply omitted.
   But the owner usually *refuses* the rest, so the pages were resolved one after another.

| Variant | That scan on 36 schedules: median; longest, ms | New and wide, 3 seeds: p50; p99 of large scans |
|---|---|---|
| Before | 2,855; failed twice | 396; 641 |
| No hedges | 2,540; 4,956 | |
| The first samples weigh more in the estimate | 2,897; failed three times | |
| Later misses start a fetch of the section | 1,801; 4,890 | |
| Only: refused ranges are cut at the page bounds | 2,937; 4,441 | 149; 244 |
| Only: the n-th miss asks for an n-th of 64 KiB | 1,584; 2,206 | |
| The cuts, and later misses ask for one block | 1,117; 2,352 | 148; 255 |
| **The cuts and an n-th** | 1,106; 2,633 | 150; 251 |

The first guess, that the hedge timers were at fault, was wrong. An n-th was preferred to one block because a hedge of a small scan then still brings its whole result.
The scan now fails on none of the 120 schedules. Two of them fail before it, with or without these changes, because inserts still time out 6 s after the healing.

## All changes together

Nine seeds each. The cold load hedges 10% more, and a new client's wide scan 63% more, with 18% fewer requests.

| Load | Before | After |
|---|---|---|
| Large | 14 / 51 | 14 / 50 |
| Suspended | 29 / 56 | 29 / 57 |
| Busy | 48 / 109 | 46 / 106 |
| Pause | 19 / 50 | 19 / 51 |
| Zone | 21 / 54 | 22 / 55 |
| Burst | 1,264 / 2,038 | 977 / 1,749 |
| Surge | 240 / 517 | 239 / 510 |
| Cold | 2,063 / 3,248; 16,565 completed | 1,993 / 3,505; 17,208 |
| New | 144 / 247 | 146 / 220 |
| New and wide | 127 / 677 | 125 / 265 |
