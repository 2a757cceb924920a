# slow-recovery-after-partition: a busy cluster failed writes for over 6 s after a partition had healed

**Found by** `MassFailureTest/1`, on about one schedule in 80.

**Symptom.** At 80% load, one leader stayed saturated for up to 10 s, and some inserts ended as `outcome_unknown`. None was lost.

**Causes.** Three mechanisms added work to a node that was already behind.

| Cause | Fix | Test |
|---|---|---|
| The client resent writes that a late reply had acknowledged | It drops them | `WriteFlowTest.LateReplyToAnAbandonedRequestCompletesItsCall` |
| A snapshot chunk that took over a second was discarded and requested again | Its timeout is 3 s | `ReplicaRebuildTest.ChunkThatTakesOverASecondIsTransferredOnce` |
| An urgent relief copied the hottest route's whole history, about 400 KB, from the saturated leader | A route that fills a part moves without it | `LoadPlanningTest.UrgentReliefCopiesHistoryOnlyToCombineRoutes` |

**Result.** With the first two fixes, 4 of 300 schedules still failed, three of them from the third cause. With all three, none of offsets 1 to 400 did.

**Cost.** A snapshot's lost chunk is repeated after 3 s instead of 1 s. A tail that moves without its history adds a bucket.

**Open.** The fourth failure was the test's final scan of the whole file, which exceeded its 5 s on the slowed CPUs. It was not traced.
