# filtered-route-list-blocks-loops: One filtered scan of a list of routes blocks the event loops for seconds (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Each scan took 2 to 5 s or failed. 10,000 to 27,000 of other clients' 50,000 inserts failed, with 5 to 12 elections, in four of four runs. Without the filter, a scan took 0.06 s and nothing failed. `columns` and `group_by` have the same effect.

**Cause.** With a query, `OnRead` calls `AddReadPosition` for every piece. Each call copies all intervals and compares each with every mutation in 64 KiB of log, so one handler does pieces × intervals × mutations comparisons. Hedges repeat that on the other replicas.

**Fix.** No fix was tried yet. The finder proposes to compute one position for each group and request, as the barrier does.

**Test.** None, since the symptom is the duration of a handler. It shows when one client scans a minute of 2,000 listed routes with `where` three times, while others insert 2,000 records a second.
