# route-list-scans-depose-leaders: Concurrent scans of long route lists deposed leaders and failed other clients' inserts

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 40 clients each kept one scan of a minute of 3,000 listed routes in progress. 23 to 30% of other clients' inserts failed, with 2 to 5 elections, in three of three runs. Most list scans failed too.

**Cause.** `ReadParts` read up to 4,096 intervals without yielding, and decoded and encoded each on the event loop; the bound of 0.1 ms applied to each interval. One barrier reply started all waiting requests in one handler.

**Fix.** A request has at most 128 intervals, and a node reads them [in time slices](../route-lists.md). None of 36,002 inserts and 1,800 small scans failed, and there was no election.

**Cost.** A list takes a request for each 128 routes. A client of 0.7.0 needs a round trip for each 128 routes of a node.

**Test.** `RouteListTest` and `ReadSchedulerTest`.
