# failing-leader-blocks-group: a leader that could not write its segment files blocked its group (partly fixed)

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** With a leader out of inodes, every write ended as `overloaded` once the memtables were full, and `status` listed no problem.
Two healthy replicas and a spare node were running.

**Cause:** Only a slow WAL sync makes a leader hand over. The flusher retries without end, and disk pressure considers only free bytes.

**Fix:** Failed flushes and checkpoints, and a hung read that an entry waits for, mark the [disk as failing](hung-disk-never-replaced.md). The node then
hands over all leaderships, because its groups share the memtable budget, and is replaced after `replace-after`. It still campaigns, since its log may be
the only electable one. Publishing disk pressure was rejected: it would move all replicas at once after a fault of seconds.

**Open:** A flush that hangs instead of failing is noticed only after 16 s. If the memtables fill meanwhile, writes end as `overloaded`. Only its duration tells it from a large flush on a
busy disk, so a timeout below the client's 5 s would move the leaderships of healthy nodes in an overload.

**Test:** `DegradedDiskTest.GroupAcceptsWritesIfItsLeaderCannotWriteSegmentFiles` and `StalledMemberTest.LeaderThatCannotFlushFailsNoWriteWithoutASpareNode`.
`HungFlushTest.LeaderFailsNoWrite` is the expected failure.
