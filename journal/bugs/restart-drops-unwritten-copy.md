# restart-drops-unwritten-copy: A restart loses a retained copy that the disk has refused (partly fixed)

**Symptom.** A forced recovery or `repair` does not wait for its [retained copy](../retained-copies.md). If the disk refuses the copy, it exists only as pinned files and a log in memory, and is retried every 2 s.
A restart drops it. `status` warned, but `safe-to-stop` approved the stop.

**Fixed in part.** `safe-to-stop` refuses while the node has such a copy. A crash, or a stop without that check, still loses it.

**Why it stays.** The copy cannot become durable without a write, which is what fails. Holding back the group's checkpoints would keep its files, but would also keep the shared log from being freed, and
so stop the writes of all the node's groups during a recovery. The lost records are only those that the recovery discards, with `--accept-data-loss`.

**Elsewhere.** TiDB describes TiKV's [Online Unsafe Recovery](https://docs.pingcap.com/tidb/stable/online-unsafe-recovery) as a lossy operation, for operators who accept a rewind or a loss of data. The part of
that page that we read names no copy of what it discards.

**Tests.** `DiscardedRangeTest.NodeIsNotSafeToStopUntilTheBaseIsWritten`, and the expected failure `UnwrittenBaseSurvivesARestart`.
