# erased-value-stays-in-log: An erased value stayed readable in the write-ahead log (fixed)

**Found by:** an independent model-run test of erasure.

**Symptom:** A record was stored, and its route erased. After 75 s and a restart, a `.wal` file of each of the three idle nodes still had the value in plain text, and no command could remove it.

**Cause:** A log file is [recycled](../../docs/reference/wal-format.md), not cleared, so it keeps its contents until later writes overwrite them. Segment files keep such values until some compaction rewrites them.

**Fix:** [`rpstore compact`](../purge.md). An erasure alone still wipes nothing, since that would cost a checkpoint of every group and a new log file each time.

**Test:** `tests/cluster/test_compact.py` replaces the expected failure, which ran no such command.
