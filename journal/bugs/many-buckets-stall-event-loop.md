# many-buckets-stall-event-loop: A checkpoint holds its event loop in proportion to the buckets (narrowed)

**Found by** a model-run benchmark.

**Symptom.** On three nodes with 200,000 buckets (`bench/many_buckets.py --nodes 3 --buckets 200000`), capturing a checkpoint took 27 to 51 ms of the loop's CPU time. [many-buckets](../many-buckets.md) has the earlier figures.

**Cause.** The loop built a message with four allocations for each bucket, copied both bounds of each partition, and walked the buckets twice and the partitions twice. Each walk also queued every partition for a recount of its size, and the loop later serialized and freed the messages.

**Fix.** Buckets are serialized in one pass into one buffer, partitions are pinned into two, and only partitions with a memtable are recounted. The format is unchanged.
In three alternating restarts on a busy machine, the longest capture took 46, 45 and 38 ms before, and 56, 25 and 26 ms after. The first run of the new build was the worst of all; the others are the better estimate, since the largest group took 25, 25 and 21 ms against 46, 45 and 38.

**What remains.** The time is now probably cache misses, and still grows with the buckets. A capture in constant time needs a record of each change of a descriptor, which the commands now make directly, so a missed one would write a stale checkpoint. That was not built. One of 600 nodes has 2,000 buckets, which take under 1 ms by proportion.

**Tests.** The tests that reopen checkpoints, in `bucket_test` and `storage_test`. No test times it.
