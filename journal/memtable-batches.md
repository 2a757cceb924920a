# Batched memtable inserts, the existence check and live tails

[deferred-sorting.md](deferred-sorting.md) has since replaced the buffer per store with one per partition.

## Problem

The budget is about 1.5 µs of storage CPU per record and replica, compaction included. The engine took
3.4 on a busy machine. On the event loop nearly all of it was cache misses, one after another: the partition, the slot's
first keys, the leaf, the records that tie with the key, and on a leader five runs' tables and filters.

The benchmark had hidden two things. It used 1,000 routes at 20,000 records/s, and its tail scans ended 2 s
before the present, where no record arrives any more. It now has 12,000 routes, a busiest route of about
24,000 records/s, existence checks in two stores of six, and tails that end at the present.

## Options

| Option | Verdict |
|---|---|
| Leave records unsorted until a scan or flush, with a hash index | By estimate the least CPU, but a freeze or a first scan would sort 200,000 records on the loop. Not built |
| Key windows of 32 bytes inside the leaves | Removes ties only for short route names, and more than doubles the leaves. Not built |
| **A buffer of 4,096 records per store, sorted and merged into the leaves (chosen)** | Misses are shared per leaf and can be prefetched. The stall is bounded |

A scan moves only the buffered records of its own range, found by comparing 64-bit abbreviations, so a
small scan never pays for a whole batch.

The existence check now probes a Bloom filter of the store's arena and one flat array of the partition's
table filters, and searches anything only after a match. Followers never build either.

## Measurements

`rpstore_microbench --benchmark_filter=Insert/millions:10/bucket_kib:32768`, CPU ns per record. Timed only
locally, on a busy machine: each row is one run, at the same time as the old code.

| Change, each adding to the last | Loop | Background | Old code: loop | Old code: background |
|---|---|---|---|---|
| Write buffer and flat filters | 1,202 | 1,356 | 2,182 | 1,276 |
| Faster encoder, streaming compaction ([block-layout.md](block-layout.md)) | 1,169 | 846 | 2,215 | 1,215 |
| Prefetching in the arena's filter; mimalloc for both | 931 | 859 | 1,809 | 1,004 |
| The same with `MIMALLOC_LARGE_OS_PAGES=1` | 802 | 729 | | |

On an idle machine, alternately, three runs each of 649df7e and 64c2252 with mimalloc (which also includes the
limits of [disk-space.md](disk-space.md)): loop 1,162 (1,088-1,165) to 604 (570-611), background 942 (870-960) to 687
(657-713), longest stall 0.5 to 2.2 ms. With 32 KiB buckets, locally: loop 5,570 to 3,950, longest stall 22 to 31 ms, and
background 880 to 1,870, because write amplification doubled while disk fell from 61 to 53 bytes.

On the busy machine the price is the longest loop stall: 4-6 ms at a freeze, which drains the buffer, against 1 ms. Huge pages
gained 14% here, although an earlier attempt with glibc had shown nothing.

What remains on the loop is the leaves of rare routes, which get two or three records per batch and cost 3 KB
of array each. A buffer four times as large would share that better, but would lengthen the freeze as much.

The first flat filter kept a pointer into a flushed arena. The model test passed, because freed memory still
held the right bits; the benchmark crashed. `LookupsFindKeysWhileTheirTableIsFlushedAndItsMemoryReused` runs
that sequence.

## Live tails

Records are 0-2 s old on arrival, so every leaf of the last 2 s changes between two scans, and each scan
encoded them all again. A leaf now keeps its block and a list of newer records. A scan sends the blocks as one
run and the newer records as another, and encodes a leaf again once resending has cost as much as that would.
A flush reuses the blocks that are current.

It gained less than the sevenfold estimate: 5.0-5.4 ms against 6.8 per scan of the last 2 s (26,000 records),
with the old encoder. The estimate assumed 1% new records between scans. The benchmark adds 10% between every
second scan, so a leaf is encoded at every third batch anyway, and the new figure includes draining the buffer.
The reply is 1.29 MB either way, about 49 bytes per record, as for stored blocks. Together with the faster
encoder, on the idle machine: 4.1 (4.1-4.4) to 2.5 (2.4-3.0) ms. Small reads of the busiest tail got dearer, because they
now search and drain the write buffer: 71 to 122 µs for one key.

Encoding each record once, as a stack of up to twenty young runs, would remove the rest, but the client would
merge runs that interleave record by record. It was not built.
