# filtered-route-list-blocks-loops: One filtered scan of a list of routes blocked the event loops for seconds

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Each scan took 2 to 5 s or failed. 10,000 to 27,000 of other clients' 50,000 inserts failed, with 5 to 12 elections, in four of four runs. Without the filter, a scan took 0.06 s and nothing failed. `columns` and `group_by` had the same effect.

**Cause.** With a query, `OnRead` called `AddReadPosition` for every piece. Each call copied all intervals and compared each with every mutation in 64 KiB of log, so one handler did pieces × intervals × mutations comparisons. Hedges repeated that on the other replicas.

**Fix.** A reply has one position for each group. `FindRequiredPosition` replaces more than 16 ranges by their hull, as the barrier does. [The other limits of a request](../route-lists.md) apply too.
One client's three scans of 2,000 routes then took 0.03 to 0.04 s each, and none of 49,994 inserts and 2,500 small scans failed.

**Cost.** The position of a hull can be later than that of its ranges, so a stripe of such a scan needs a barrier more often.

**Test.** `RouteListTest.FilteredRequestGetsOneReadPositionPerGroup`.
