# Filters, projection and counts on the nodes

## Problem

A dispatcher who wanted the damaged parcels of a route received all its records. Decoding and parsing one takes 150 to 250 ns, so an equality filter over a million
took 129 ms, and ClickHouse 7. The block format could not change, because clients of 0.6.0 decode it, and its fields have no names: the encoder cuts values wherever that compresses them.

## Decision

**Parsing defines the result.** `RecordEvaluator` applies a query to one decoded record. Everything else is an optimization that a seeded property test compares with it.
The member reader is the project's own, because it must return views and the source text of each member; a fuzzer compares it with Boost.JSON, which `import` keeps for its error messages.

**Members are found from a sample row.** If every field of a shape lies inside the value of one member of the sample, each row is the sample with other values. It then has the same members, provided that those values are valid JSON.
The kinds of the fields usually prove that for the whole column: plain text inside a string, digits without a leading zero, or few dictionary entries. Otherwise that one member is validated row by row.
A dictionary that spans members, such as `true}`, divides the rows into groups. Any other row is parsed. Searching the prefixes for `"depot":` would have been simpler, but is wrong for repeated and nested names and for invalid values.

**Filter first, then hide.** Merging runs first would decode every key. Each block is filtered by itself, and a match is dropped if a newer run has its key. Only newer blocks that overlap a match are decoded.
With that step removed, the history checker fails 15 of 20 simulator seeds.

**A projection keeps the runs** and their tombstones, and copies the encoded keys and fields. The client merges as always.

**The evaluation follows an ordinary read.** It replaces the blocks of a finished reply, and may shorten or omit pieces, which the protocol already allowed. Coverage, hedges, stripes and resumption did not change.
Its budget is an estimate of work, not a clock, so the simulator stays deterministic. A node sends the stored blocks instead if its first 256 rows show that encoding the result would cost more than it saves.

**The client counts.** It counts equal projected values by their packed numbers or dictionary entries, without decoding keys, and parses only the distinct ones. Intervals, limits and HTTP still decode records.

## Results

`bench/queries.py`: three one-core nodes, a client on three cores, loopback, 196-byte records. Each cell is the p50 in ms of three alternating rounds.
*On the client* is the same client with nodes of 0.6.0, so it also uses the columns. ClickHouse is Debian's 18.16.1, unreplicated, on the nodes' cores, with typed columns, its cache of uncompressed blocks, and the better of two index granularities.
The host was shared and busy: one program's time varied two to four times between series.

| Query | Records | Nodes | On the client | ClickHouse | Bytes per record, of 50 |
|---|---|---|---|---|---|
| None | 50,000 | 7.5, 5.1, 5.5 | | | |
| Equality, 0.01% | 50,000 | **2.0, 1.8, 1.9** | 7.2, 2.9, 2.7 | 6.2, 3.2, 3.0 | 0.04 |
| | 1,000,000 | **14.1, 12.9, 12.7** | 24, 25, 26 | 11.2, 10.8, 11.1 | 0.03 |
| A list and a range, 1% | 1,000,000 | 20, 24, 22 | 31, 37, 34 | 46, 46, 44 | 0.50 |
| Equality, 12% | 1,000,000 | 62, 66, 69 | 76, 58, 57 | 64, 54, 47 | 7.1 |
| Time, event and depot | 1,000,000 | 45, 46, 45 | 123, 99, 117 | 66, 60, 75 | 11.1 |
| Counts of 10,000 depots | 1,000,000 | **52, 109, 75** | 526, 430, 437 | 74, 58, 60 | 10.2 |

The targets were 1.5 and 7 ms for the equality, ahead of ClickHouse, and 20 ms for the counts. All four were missed. The counts met a burst of load on the host, and took 33 to 35 ms in another series.
These series precede the reuse of members, below. A later one, on a host that doubled the time of plain scans, had 1.7 to 2.2 ms and 17 to 23 ms for the equality (ClickHouse: 2.3 to 3.6, and 15),
and 34 to 49 ms for the counts (37 to 39).

Irregular values, 50,000 records, the median round:

| Values | Equality: nodes; client | 1% | Projection |
|---|---|---|---|
| 2% have an extra member | 3.1; 4.8 | 4.0; 5.3 | 10.4; 18.1 |
| Optional members | 12.2; 16.4 | 15.9; 21.0 | **25.4**; 24.0 |
| 10% in another order | 11.2; 17.0 | 17.4; 21.8 | 27.3; 28.2 |
| Free text with quotes | 11.9; 15.7 | 16.1; 16.8 | 21.3; 22.8 |
| Not JSON | 2.0; 2.9 | 1.8; 2.7 | **10.6**; 9.3 |

Plain scans of 5,000 records, p50/p99, while another client repeats a scan of a million records, or of 95,000 with optional members, without a pause:

| Beside | Three rounds |
|---|---|
| Nothing | 1.5/6.6, 2.5/14.6, 1.7/8.2 |
| Plain scans | 4.7/27, 3.7/24, 2.2/19 |
| The 1% filter | 3.5/21, 1.5/6.3, 1.8/11.2 |
| The same, parsing every value | 2.5/18, 1.7/7.0, 2.0/10.8 |

A filter disturbs less than a plain scan. The host's noise leaves open whether it raises the p99 at all.

## What each change gained

| Change | Alone |
|---|---|
| Filtering on columns | 11 ns per record instead of 148 for an equality, and 25 instead of 255 for a list and a range, with the blocks in the processor's cache |
| Projection by copying | 22 ns on the node and 47 on the client, instead of 356 |
| Any digits are valid after a decimal point | 200 to 101 ns for numbers as Python prints them |
| No decoding of a shape whose first bytes cannot start an object | 246 to 37 ns for values that are not JSON |
| Seven blocks after an irregular one are parsed at once | 1.35 to 0.94 times the time of plain parsing, with optional members |
| Reusing the previous block's members | A tenth of the nodes' CPU time |
| Counting on columns | Client CPU time for a million records fell from 265 to 60 ms, but to 190 when late records made runs overlap. Excluding hidden rows, and larger jobs, brought that to 32 |
| Early hedges 4 ms later | From 3.7 hedges per million records to none. A stalled node costs a query that much more |
| Reading a stripe on the worker too | The p90 of other scans rose from 1.5 to 3.0 ms beside a filter; now it stays within the noise in two rounds of three. The filter is no slower |
| One worker per core, and a cost for compressed text | With free text, 4.5 hedges per scan and 18 ms against the client's 12.5 became 0.4 hedges and 11.9 against 15.7 |

## A second profile, and the floor

On an AMD EPYC virtual machine with a load average of 20 to 60 on its 32 CPUs, the equality took 1.1 to 1.4 ms over 50,000 records and 8.5 to 10.5 ms over a million, and the counts 18 to 23 ms, before any change below.
In its worse minutes, they took twice as long. Two clusters with the same records also differ in their tables (46 to 63 requests), which hid every small gain.
Clients were therefore compared on one cluster, in turns of a few queries, and microbenchmarks by running both programs at once on one core.

All three replicas work in parallel: the equality over a million takes 26 to 28 ms of node CPU time, a third of which is nearly the latency. The counts already use the packed columns.

| Part of the nodes' CPU time | Share | Alone, for 50 MB |
|---|---|---|
| `preadv2` from the page cache | 22% | 4.5 ms |
| Checksums | 11% | 1.4 ms |
| Evaluation. Locating the fields of each block is two fifths of it | 28% | About 6 ms |
| The event loop: messages, barriers and plans | 27% | |
| The worker's allocations and context switches | 12% | |

The copy and the checksum put the floor of this format at 2 ms on three nodes, and today's evaluation at 4.

| Change | Alone, in three rounds |
|---|---|
| The distinct values of a count are sorted and merged without a hash table, and formatted into one buffer. A block without excluded rows lists no indexes | Counts over 50,000: p50 from 6.7, 7.2, 8.5 to 3.8, 3.7, 4.9 ms, and half the client's CPU time. Over a million, from 25, 32, 41 to 20, 29, 33 ms, on a busier host |
| A block without matches is not listed unless it can hide one, and alphabets are checked by words | `rpstore_microbench --benchmark_filter=Evaluate/`: 88 to 82 instructions per record for the equality, and 9 to 11% of its CPU time. That is about 3% of a node's, below the cluster's noise |
| The client passes over a group's waiting stripes once no replica accepts one | 4.9, 5.5, 4.7 to 4.6, 5.0, 4.8 ms of client CPU time for the equality over a million, and no change in latency |

| Rejected | Result |
|---|---|
| Reading 32 to 256 KiB at a time, to evaluate in the L2 cache | The bare reads took 5.6 to 7.1 ms instead of 4.5, and the checksums were no faster |
| One worker job for reading and evaluating | Reading on the event loop saves the same two context switches, and gained at most 2% |
| Stripes of 2 or 3 MiB | 32 requests instead of 55 to 63, but the same node CPU time |
| A natural merge sort of a read's blocks, and no key comparisons for interior ones | About 1% of the profile. The plan's cost is cache misses in the indexes |
| A local copy of the reader in `LocateIntegers` | The same instruction count |

## What failed, and what is left

- **The limit is memory, not evaluation.** A node spends 35 to 50 ns per record, of which the evaluation is a third. Copying from the page cache takes a fifth, the checksum a ninth, and the rest is each request's cold code and wake-ups.
  ClickHouse reads only two columns. Reaching it needs blocks whose columns can be read and verified separately, or mapped files. Wider vector instructions would gain little, so the decoder's AVX2 kernels are the only ones.
- Stripes of 512 KiB, to stay in the L2 cache, took 29 ms instead of 20. Stripes of 2 MiB gained nothing for a million records, and left a replica idle for 50,000. Recycled read buffers made no difference.
- `SCHED_IDLE` for the workers, or a longer time slice, did not lower other scans' p99. The wrong guess was that the worker delayed them; it was the event loop's copy.
- Without its uncompressed cache, ClickHouse took 41 ms for the equality, which would have flattered these results.
- At 12% selectivity the nodes are no faster than the client, since they encode each match again. They send an eighth of the bytes.
- Optional members and free text are parsed. A codec with one column per member would fix that, but needs new clients.
