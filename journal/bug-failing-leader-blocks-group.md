# failing-leader-blocks-group: a leader that cannot write its segment files blocks its group

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** With a leader out of inodes, every write ended as `overloaded` once the memtables were full, and `status` listed no problem.
Two healthy replicas and a spare node were running.

**Cause:** Only a slow WAL sync makes a leader hand over. The flusher retries without end, and disk pressure considers only free bytes.

**Open.** Intended fix: after some seconds of failed flushes or of a suspended apply, transfer the leadership, stop campaigning and publish
full disk pressure.

**Test:** `DegradedDiskTest.GroupAcceptsWritesIfItsLeaderCannotWriteSegmentFiles` is the expected failure.
