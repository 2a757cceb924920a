# Bulk loads send finished blocks

## Problem

A key-ordered load cost the three replicas 5.5 µs per record. Each parsed the record, looked it up, put it into a memtable, sorted, encoded and
compacted it. A program that only receives, verifies and syncs finished blocks needs 0.3 µs. Loading 200 million records onto each one-core node
took too long to test the real size. The target was 0.15 times the cost of 0.6.0.

## Where the block is made

| Option | Verdict |
|---|---|
| A separate load call: a block has one sequence number, and is stored or declined | Not built. A spread range declines every block. The fallback needs new sequence numbers, so a delayed first attempt could restore an erased record unless the refusal is logged too. Import, restore and the preload would each need that fallback |
| The leader encodes | Not built. It leaves 0.3 µs of encoding and four times the bytes on the busiest machine |
| **The client's write path encodes a large part of any batch** | Chosen |

A block mutation stands for inserts or puts with consecutive sequence numbers, and the reply has one code per record. So queues, credits, deadlines, retries and
deduplication are unchanged, a retry may be cut elsewhere or sent unencoded, and a spread range works, because the client divides a batch by owner before it encodes.
The price is the client's work per record, 0.8 µs in the preload, of which encoding is about a quarter.

Whenever the records of a block could have different outcomes, they are unpacked and go through the ordinary code: at the leader for an overlap or a foreign key, and at
every replica for a duplicate, a freeze or an expired key. The leader bisects a request, so one existing key unpacks one block.

## Proving that the keys are absent

The leader requires that the block's interval has no key in its store and none in its open, sealed and proposed entries. Later entries queue behind, so the proof holds at the
block's log position. `UnappliedKeys` gets the interval and not the keys: among a request's thousands of keys, its Bloom filter would often report a false positive.

Block indexes alone cannot show that an interval is empty. The preload's streams begin with small batches, so the first flush makes a block that starts in one stream and ends in
the next. Its bounds span all that the first stream has yet to load, which would then be unpacked and make more such blocks. So `IsRangeEmpty` decodes the keys of a block that spans the interval.

## Storing

`AddRuns` was the obvious call, and has three faults here.

| Fault | Remedy in `PutBlocks` |
|---|---|
| Its run lies below the memtable, where one replica's old tombstone would hide a loaded record | If the replica has any entry in the interval, it freezes the memtable first. The call then equals a put of each record, whatever the leader has proved |
| Each request would be a run of one table of under 512 KiB, which compaction rewrites | Blocks join one run until the next flush, and adjacent tables are concatenated to the usual size |
| An older table that spans the loaded range makes a merge rewrite all of it, in every bucket that splits off | The gap is cut out of that table's clip |

Compaction then writes at most 0.04 bytes per byte flushed, against 1.2 for the preload of 0.6.0.

A handoff's delta carries blocks as they are, unless they [cross a bound of its range](bugs/delta-block-escapes-compact.md). Unpacked, it would be four times as large, and a bucket that is being loaded could not move.

## Measurements

`bench/bulk_cost.py`: ten million parcel records, three one-core nodes and three client cores of a quiet AMD EPYC virtual machine. 0.6.0 and 33c9e0ec alternated three times;
the figures are medians and ranges. Server time is summed over the replicas, and runs until compaction has ended.

| Load | Server µs, 0.6.0 | With blocks | Ratio | Records/s, 0.6.0 | With blocks | Client µs, 0.6.0 | With blocks |
|---|---|---|---|---|---|---|---|
| Preload | 4.57 (4.37-4.76) | 1.05 (1.04-1.06) | 0.23 | 664,000 | 2,747,000 | 1.11 | 0.77 |
| `restore` | 4.46 (4.24-4.92) | 1.15 (1.12-1.16) | 0.26 | 513,000 | 1,357,000 | 1.37 | 1.23 |
| `import` | 4.29 (3.99-4.44) | 1.17 (1.13-1.28) | 0.27 | 529,000 | 911,000 | 2.70 | 2.47 |

**The target of 0.15 is missed.** The second build also has the other changes of its release, such as commit times and segment parity. In a profile on a busy machine, where a record cost 2.05 µs:

| Thread | Share | Mostly |
|---|---|---|
| Flush | 47% | Half is the kernel: allocating, clearing and filling the page cache. The rest is three checksums, the parity, and decoding and hashing the keys |
| Event loop | 42% | Copies, sockets and page faults. The leader's validation is about 5% of the total |
| WAL | 10% | Two copies and the sync |

The floor program writes each byte once, from one warm buffer. A replica writes it twice and passes over it about fifteen times, mostly in cold memory.
Two steps remain, and neither was built: flushing with `O_DIRECT`, which would make the first scan of loaded records wait for the disk, and adopting a part of the WAL as a segment.

### Steps that the busy machine could not resolve

Each was run once, with a load average of 30 to 250, where the same load cost 1.8 to 2.2 µs whatever the build. So only the profile shows their effect.

| Step | In the profile, per record |
|---|---|
| `KeyTimeReader` reuses the previous key's hour | 72 to 31 ns |
| The store shares the log's copy of a block; the leader validates one block at a time; batches of 2,304 instead of 1,024 | The event loops went from 941 to 863 ns, which is within the noise |
| `GeneratedWrites` allocates a batch on the I/O thread, which frees it | The loader's allocator went from 420 to 90 ns, and the loader from 1,550 to 1,335 |

### Scans during a load

A credit counts encoded bytes. A replica spends about as much per encoded byte of a block as per byte of an ordinary batch, so load control needed no change. One run each, on the busy machine,
with 200 scans/s on three one-core nodes:

| Beside | Scan p99 in ms, for 100 / 10,000 / 40,000 / 50,000 records |
|---|---|
| Nothing | 3 / 4 / 8 / 8 |
| A sorted import of 666,000 records/s (`bench/import_interference.py --order key`) | 9 / 10 / 20 / 26 |
| An unthrottled preload, which got 868,000 records/s | 17 / 32 / 49 / **63** |
| The same without blocks | 17 / 22 / **52** / 44 |

So a loader that can saturate the nodes still takes the largest scans to about 50 ms. The probable cause is that bulk writes yield for a second only once a node is 75% busy, and then saturate it again.
A rate that follows the busy fraction was not tried.

Nine nodes that started with one bucket took 60 million records in 49 s on the busy machine, with 691 splits and 32 handoffs. 99.9% were stored as blocks, and the nodes' disk use differed by 6%.

With 200 Mbit/s links (`bench/bulk_loaders.py --threads 5 --records 6000000`, one run), four loaders stored 425,000 records/s and 256 stored 300,000. Earlier runs without blocks, on 16 threads,
gave 104,000 and 98,000. So both gain, but many loaders now reach only 71% of the rate of few; the cause was not examined.
