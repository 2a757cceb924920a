# The storage cost of a batched record

## Problem

Flushes and compaction were 38% of the servers' CPU time for a batched record, and half of that was the column encoder. The event loop spent another 10% in memtables and 5% on the existence check.
The target was 0.55 times the cost in 0.6.0. **It is missed:** [request-path](request-path.md#results) has the ratios.

Old and new builds ran at the same time on the same cores of a busy Xeon machine. For the encoder, two equal builds then differ by about 1%.

## Changes

| Change, by itself | Measure | Before | After |
|---|---|---|---|
| Five loops of the encoder use AVX2, chosen at run time. The blocks keep their size | `Encode/parcel/columns/32KiB`, ns per record | 332, 470, 444, 445 | 280, 405, 383, 382 |
| | `Encode/json/columns/32KiB`, of which zstd is a fifth | 948, 1,405, 1,355, 1,388 | 837, 1,340, 1,257, 1,298 |
| The unflushed records of a partition share their arena chunks | `Insert`, loop + workers, ns per record, 1,000 routes | 865 + 1,603; 852 + 1,596 | 817 + 1,496; 821 + 1,500 |
| | The same with 12,000 routes | 876 + 1,669; 947 + 1,742 | 854 + 1,580; 862 + 1,887 |
| | `Scan` of a tail of 50,000 records, µs. The bytes are equal | 4,281, 4,516, 4,698 | 3,999, 4,238, 5,042 |
| A bitmap ranks a block's commit times, if they lie within 16 s | Share of the `Insert` profile; one run each, on different commits | 2.8% | 0.6% |

For `Insert`, the driver was changed to apply 500 records to one store at a time, as log entries do. The run with 1,887 ns compacted half as much again as its partner.
An earlier form of the shared chunks gained 5 to 6% in all four pairs. Their price is up to an eighth of a memtable's bytes in unused chunk ends, and as much in chunks that are not full yet.

The wrong guess was 35% for the encoder. After the change, a fifth of its time is the first read of the records, and no other loop is above a tenth.

## Built and rejected

| Idea | Result |
|---|---|
| Arena chunks for each hash of a route, in 16 lanes | With 1,000 routes, 1,003 + 1,912 ns became 854 + 1,691. With the 12,000 routes of a real node, 1,026 + 2,103 became 1,001 + 2,091. Three nodes at a fixed rate: 18.65 and 18.69 µs |
| The same in 128 lanes | 1,165 + 2,020 ns with 12,000 routes. The appends miss the TLB instead of the sort |
| Huge pages for the whole server (`MIMALLOC_LARGE_OS_PAGES=1`) | 4 and 8% less CPU time for batches, and 5% unbatched. mimalloc then never returns memory, and one run's insert p99 was 1.5 s against 0.6 |

## Not built

| Idea | Why not |
|---|---|
| Compaction that keeps more blocks as they are | It already keeps every block into which no other run's record falls. Records arrive up to 2 s out of order, and a saturated node flushes every 2 to 4 s, so consecutive runs really interleave. At the customer's rate, a route has less than a block per flush |
| Late records in runs of their own | A kept block still has its keys decoded, hashed and written. By the profile that saves at most 8%, and every scan of history would merge one more run |
| Skipping the filter of a table whose times all precede the key's | Records from fast clocks put a future time into nearly every table |
| One replica encodes and compacts for all three | It is the only change with an upper bound of over 20%. But followers serve scans, and a fault of one encoder would reach all replicas |
