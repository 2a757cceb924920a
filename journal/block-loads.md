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
The price is the client's work per record, about 1.3 µs in the preload, of which encoding is 0.3.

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

Compaction then writes 0.00 to 0.04 bytes per byte flushed, against 1.32 in 0.6.0.

A handoff's delta carries blocks as they are. Unpacked, it would be four times as large, and a bucket that is being loaded could not move.

## Measurements

On a heavily shared machine, `bench/bulk_cost.py` gives 2.0 µs of server time per preloaded record, against 6.5 for 0.6.0 (one run each).
