# route-interval-keeps-unselected-blocks: A scan of a route interval held every record that it skipped

**Found by** an independent model-run test of 0.7.0.

**Symptom.** For one minute of 10,000 routes, a result of 7 MB, a node with `--memory-limit 384MiB` grew from 64 to 791 MiB. `scan_routes_stream` took 770 MiB, and `rpstore scan` 741. Gateways and reads of changes did the same.

**Cause.** `ReleaseSparseBuffers` ran before the filter by route and time, so one selected record kept a whole decoded chunk. The consumers count only the selected bytes. The shard filter of changes had the same fault.

**Fix.** `DecodePiece` applies the filters by route, time and shard before it releases the buffers, and on the worker threads. The merger and the change window no longer filter. Together with
[the nodes' filter](route-interval-transfers-history.md), the three peaks are 96, 53 and 53 MiB.

**Cost.** None measured. A result that is over a quarter of its blocks still keeps them.

**Test.** `test_route_interval_releases_the_records_that_it_skips`.
