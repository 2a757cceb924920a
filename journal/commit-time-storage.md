# Storing commit times

## Problem

A change window asks for the records that were written after a cursor, so each record needs its commit time. Clients of 0.6.0 decode stored blocks, so the block format cannot change.
The budget was 6% more disk, 3% more CPU time, and no more bytes per ordinary scan.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where a block's times lie | In one section per table, between its blocks and its index | After each block: every scan would read them from the disk. In the index: they would stay in the cache, and double it |
| Their encoding | The distinct times, and an index into those for each entry | One integer column, which was built first. The clock is logged only on demand, so a block has few times, which may be hours apart or 0. One 0 among current times would cost up to 41 bits for each entry |
| Building the dictionary | Sort each time together with its entry's position | Sort, and then search for each entry, starting at the previous result. Uploads reorder the records, so that guess was mostly wrong: 3.7% of the benchmark's samples against 1.8% |
| The upgrade | A table whose times are all 0 has the format of 0.6.0 | The node's version gate: it can lag behind the group's log, and a replica must store what its peers store |
| A single erased key | The bucket's list of erasures names it | Returning tombstones: each replica's compaction drops them at another time |
| A handoff's delta | The unused sequence field of each mutation has its time | A new mutation kind, which 0.6.0 would misparse |

Skipping every block at or below the cursor would be wrong if a newer version of a key had an earlier time than an older one: the overwritten value would reappear. The group clock should prevent that, but the store does not
depend on it. It also reads each unchanged table that overlaps a changed older one. While times rise with the runs, there is no such table, so this is free.
CockroachDB skips tables and [blocks](https://github.com/cockroachdb/cockroach/pull/73143) by time too, and [disabled that in backups](https://github.com/cockroachdb/cockroach/issues/43799) for a while because of correctness problems.

## Cost

`rpstore_microbench --benchmark_filter=Insert/millions:10/bucket_kib:32768`, per record and replica. The three settings ran simultaneously, three times, on a shared host.

| The clock advances | Disk bytes | Flushes and compactions, ns | Event loop, ns |
|---|---|---|---|
| Never: nobody has asked for a window | 53.1 to 53.4 | 1,107 to 1,188 | 657 to 842 |
| Every 50 ms, as with followers | 54.7 to 55.1 (+3.1%) | 1,231 to 1,296 | 776 to 818 |
| Every millisecond | 55.5 to 55.8 (+4.6%) | 1,234 to 1,286 | 673 to 817 |

So followers cost about 115 ns per replica. For three replicas that is 1.1% of the 32 µs of an unbatched insert in 0.6.0, and 4.5% of the 7.7 µs of a batched record, which is over the budget.
With a constant time, the disk bytes were 53.3 and 53.9. The commits before and after the change, without any time, took 955 to 971 and 971 to 1,004 ns on the event loop, where a record has 4 more bytes. Their workers' times overlapped.

An ordinary scan neither reads nor sends a column: 100 and 5,000 records of history took 4,905 and 250,500 bytes before and after.
`EmptyWindow` pins and reads an unchanged bucket in 1.9 µs without I/O, so the stores' share of an empty window over 400,000 buckets is 0.8 s of CPU time.

## What failed

The model test found that a fetch which began on the event loop and continued on a worker thread took a clipped memtable leaf for a whole one, and gave it the column of the whole leaf. The column's checksum is bound to its block and its
entry count is checked, so that was a failed read and not a wrong time.
