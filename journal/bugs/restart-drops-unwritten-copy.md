# restart-drops-unwritten-copy: A restart loses a retained copy that the disk has refused

**Symptom.** A forced recovery or `repair` does not wait for its [retained copy](../retained-copies.md). If the disk refuses the copy, it exists only as pinned files and a log in memory, and is retried every 2 s.
A restart drops it. `status` warned, but `safe-to-stop` approved the stop.

**First fix.** `safe-to-stop` refuses while the node has such a copy. A crash still lost it. Holding back the group's checkpoints was rejected then, since that keeps the shared log from being freed.

**Fix.** While a copy is unwritten, a checkpoint keeps its state and saves only the log, which does free the shared log. So the replica's own files are the durable copy. A restart replays the entry that discards the records, and that starts the copy again.

**Cost.** The group's log stays in memory until the copy is written. If that fills the node's log memory, the node stops taking entries, like one that is down.

**Elsewhere.** TiDB describes TiKV's [Online Unsafe Recovery](https://docs.pingcap.com/tidb/stable/online-unsafe-recovery) as a lossy operation, for operators who accept a rewind or a loss of data. The part of
that page that we read names no copy of what it discards.

**Tests.** `DiscardedRangeTest.NodeIsNotSafeToStopUntilTheBaseIsWritten`, and `UnwrittenBaseSurvivesARestart`.
