# route-interval-transfers-history: A scan of the last minute of all routes transferred their history

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The last minute of 1,000 routes, 6,500 records, transferred 240 MB as an interval and 9 MB as a list. Each route cost its size, up to about 400 KB.

**Cause.** Only the client had the time bounds, and it skipped other times only in segments that start inside a route. Servers sent every block in between.

**Fix.** The request carries the times. A node skips the tables whose key times lie outside them, and the blocks within one route that do. That is safe because the filter depends on the key alone: a skipped block
hides no version of a selected key. A block that spans two routes may hold any time, so it is read. If the blocks' bounds suggest that under half of the rest matches, the node sends only the matches. The scan above now transfers 0.4 MB.

The field is a hint, and the client filters every piece itself. So it needs no cluster version, and a node of 0.7.0 gives the right answer at the old cost.

| Routes; stored records | Selected records | List, KB | Interval, KB |
|---|---|---|---|
| 20; 8 million | 360 | 45 | 36 |
| | 39,893 | 2,148 | 2,832 |
| 3,000; 3 million | 8,245 | 1,800 | 530 |
| The same on nodes of 0.7.0 | 8,244 | 2,030 | 88,740 |
| 65,000; 4 million | 21,437 | 11,163 | 1,348 |

Each pair had as many records, and those of 20 and 65,000 routes were also compared. Against the nodes of 0.7.0, `rpstore scan` peaked at 45 MiB for the interval and 30 MiB for the list, and its version 0.7.0 at 316 MiB.

**Not built.** Omitting blocks alone, as the finder proposed, would still send one block of each route and run, and everything if routes are smaller than a block. Deciding after the decoding would make a node decode every block of a scan
whose `since` excludes little.

**Cost.** A node now decodes the blocks that the client did, on its query workers unless they are under 128 KiB.

**Test.** `test_route_interval_transfers_only_its_time_range` has the bytes. `StoreModelTest.MatchesModelWithTimeFilters` and `RouteSelectionTest` compare the answers with a `std::map`, the latter with limits, reverse order,
resumed streams, hedges, hash slots, erasures, shards and keys without a time. The latter passed 200 seeds.
