# Sorting a record when its order is needed

## Problem

Under `bench/insert_cost.py --scenarios batched` the event loop used 65% of the servers' CPU and limited the rate. Page faults
aside, a third of its time went to putting records into memtable leaves: sorting the store's buffer of 4,096
([memtable-batches.md](memtable-batches.md)), and the cache misses of each leaf and of the records that tie with a new key.
Most of those leaves are flushed before any scan reads them.

## Options

| Option | Verdict |
|---|---|
| Longer abbreviations and inlined comparisons | Estimated at 30% of that cost. Not built |
| Sort the store's buffer on a worker | Leaves the larger part, the leaves, on the loop. Not built |
| Sort everything at the freeze | A stall of about 10 ms per flush, by estimate. Not built |
| **A buffer of up to 16,384 records per partition, which the flush sorts (chosen)** | The loop appends three integers per record |

An unsorted memtable had been rejected because "a freeze or a first scan would sort 200,000 records on the loop". That holds
only for one buffer per store and a freeze that must produce leaves. A frozen table now keeps its buffer. The flush merges it
with the leaves on its worker, a lookup searches its 32-bit key hashes, and only a scan or a split that arrives during the flush
builds the leaves. A scan of a live memtable sorts only the records of its own range.

A buffer cannot tell an overwrite from an insert, so it inflates the size that decides splits. It is therefore limited to a
quarter of its partition.

## Measurements

2f63f76 against 3520d5d on an idle 32-vCPU machine, alternately, three runs each. The second also has the decoder change of
[block-layout.md](block-layout.md). The microbenchmark and the scans ran at the same time, on different cores.

| | Before | After |
|---|---|---|
| Microbenchmark: loop ns per record | 772, 635, 636 | 429, 399, 418 |
| Microbenchmark: worker ns per record | 843, 812, 715 | 935, 844, 844 (it now also flushes the last 5%) |
| Three nodes, batched: thousands of inserts/s | 686, 716, 692 | 753, 892, 798 |
| Three nodes, batched: µs of CPU per record | 7.5, 7.5, 7.3 | 7.9, 6.8, 6.9 |
| Scans of up to 100 records under 57,000 inserts/s, p99 ms | 6.3, 6.0, 6.9 | 7.4, 5.6, 5.2 |
| Tail scans of all sizes in the same runs, p99 ms | 14.0, 12.4, 13.4 | 13.4, 11.7, 10.8 |

Each step by itself was timed only locally, on a busy machine. The builds of one column ran at the same time.

| Loop + worker ns per record | Run 1 | Run 2 |
|---|---|---|
| Before | 978 + 797 | |
| One exponential search instead of three copies (no slowdown) | 899 + 809 | 1,010 + 763 |
| Buffers per partition | 614 + 956 | 727 + 934 |
| Prefetching in the arena and along long batches | | 570 + 915 |

The estimate for the loop was a fifth of the old cost. It is more, because the busiest partitions fill their buffer several
times per flush, and because a large sort misses the cache on keys that a small one found there.

## What it costs

One local run each:

- With 32 KiB buckets a buffer holds a few records, and each record searches the map of partitions: loop 4,046 to 4,487 ns,
  worker 1,727 to 1,997.
- Reads of the busiest tail now do the sorting: 253 to 399 µs for 10 records, 256 to 265 for 100, 476 to 582 for 5,000, and
  3.7 to 4.3 ms for 26,000. A scan or a handoff of many busy partitions sorts all their buffers in one task.
- A freeze finds the bounds of each buffer: 0.6 ms at the median and at most 3.5 ms.

## Quiet stores

Traces at 2,000 inserts/s showed scans that waited 1.3 to 3.5 ms for the encoding of leaves, which at that rate stay in memory
for minutes. Deferring is wrong when the loop is idle. Below 512 KiB/s a store sorts every 16 records and encodes a leaf when
it splits, and a busy store that falls below half that rate flushes. The waits disappeared from the traces. Until compaction
follows 10 s later, a 100-record scan after a preload meets four runs instead of two.

That flush made the microbenchmark's longest stall 8 to 23 ms in many runs. The first guess was six stores freezing in one
task, but a random delay for each did not remove it. A profile of exactly those intervals showed the kernel unmapping pages: the
allocator returns the memtables' memory, once, after the last insert. It was left as it is.

## What remains

The worker's profile is flat. Encoding takes 220 ns and runs up to 1.8 times per record. The rest is cache misses on records
that are scattered in the arena, the sort, decoding for compaction, and parsing each key's time (2% of a server's CPU).
