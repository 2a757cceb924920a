# route-interval-transfers-history: A scan of the last minute of all routes transfers their history (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The last minute of 1,000 routes, 6,500 records, transferred 240 MB as an interval and 9 MB as a list. Each route costs its size, up to about 400 KB.

**Cause.** Only the client has the time bounds, and it skips other times only in segments that start inside a route. Servers send every block in between.

**Fix.** No fix was tried yet. The finder proposes to send the bounds, so that a server omits the blocks of one route that lie outside them.

**Test.** `test_route_interval_transfers_only_its_time_range` is the expected failure.
