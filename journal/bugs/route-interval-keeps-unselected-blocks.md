# route-interval-keeps-unselected-blocks: A scan of a route interval holds every record that it skipped (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** For one minute of 10,000 routes, a result of 7 MB, a node with `--memory-limit 384MiB` grew from 64 to 791 MiB. `scan_routes_stream` took 770 MiB, and `rpstore scan` 741. Gateways and reads of changes do the same.

**Cause.** `ReleaseSparseBuffers` runs before the filter by route and time, so one selected record keeps a whole decoded chunk. The consumers count only the selected bytes. The shard filter of changes has the same fault.

**Fix.** No fix was tried yet. The finder proposes to apply the key filter in `DecodePiece`, before the buffers are released.

**Test.** `test_route_interval_releases_the_records_that_it_skips` is the expected failure.
