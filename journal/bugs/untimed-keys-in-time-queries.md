# untimed-keys-in-time-queries: A query by time selected keys that have no time

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** `erase-range --route R17 --until 2020-01-01` erased `R17/1042`. The last key of a route, shown as its latest record, was `R17/description`.

**Cause.** A query by time was one key range, and such a key sorts inside it.

**Fix.** `ScanOptions::require_time` makes `ScanMerger` drop the keys that `DecodeKey` rejects, before it applies the limit. `ResolveScanQuery` sets it for `since` and
`until`, which covers the command line, HTTP and the dashboard, and so does Python's `scan_route`. `--require-time` and `require_time=true` set it where the times
have been replaced by keys: a resumed export, and the dashboard's total. Erasures through HTTP and the library take only keys, and erase what they name.

`erase-range` with a time erases the scanned keys one by one. A first fix refused if the count met a key without a time, but the count ends at 1,000,000 records. Erasing
the ranges between such keys was rejected too: any range between two times can receive such a key after the scan.

**Cost.** An erasure by time reads its range and writes a tombstone per record: 4.2 s for 2,000,000 records on three nodes of one machine, instead of constant time.
Compaction frees the space later. `scan_route` without bounds no longer returns keys without a time.

**Tests.** Four in `tests/cluster/test_route_selection.py`, `test_key_without_a_time_is_neither_newest_nor_counted` and
`ClientScanTest.KeysWithoutATimeDoNotCountTowardsTheLimitOfAResumedStream`.
