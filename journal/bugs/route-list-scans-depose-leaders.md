# route-list-scans-depose-leaders: Concurrent scans of long route lists depose leaders and fail other clients' inserts (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 23 to 30% of other clients' inserts failed, with 2 to 5 elections, in three of three runs. Most list scans failed too. The same routes as single scans failed no insert.

**Cause.** `ReadParts` reads up to 4,096 intervals without yielding, and decodes and encodes each on the event loop; the bound of 0.1 ms applies to each interval. One barrier reply starts all waiting requests in one handler. Hedges repeat the work on the other replicas.

**Fix.** No fix was tried yet. The finder proposes to end a reply after about a millisecond of that work, and to start admitted reads within a time budget.

**Test.** None, since the symptom is the duration of a handler. It shows when 40 clients each keep one scan of a minute of 3,000 listed routes in progress, while others insert 2,000 records a second.
