# failing-leader-blocks-group: a leader that could not write its segment files blocked its group

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** With a leader out of inodes, every write ended as `overloaded` once the memtables were full, and `status` listed no problem.
Two healthy replicas and a spare node were running.

**Cause:** Only a slow WAL sync makes a leader hand over. The flusher retries without end, and disk pressure considers only free bytes.

**Fix:** Failed flushes and checkpoints, and a hung read that an entry waits for, mark the [disk as failing](hung-disk-never-replaced.md). The node then
hands over all leaderships, because its groups share the memtable budget, and is replaced after `replace-after`. It still campaigns, since its log may be
the only electable one. Publishing disk pressure was rejected: it would move all replicas at once after a fault of seconds.

**Hanging flushes** were noticed only after 16 s, since a job's duration does not tell them from a large flush. Now the disk also counts as failing if the memtables are full and no write or sync of a segment has finished for 2 s.
That alone left the test's writes failing for 34 s: the client kept asking the former leader for a credit, and got empty ones. A node that neither leads the group nor has a credit now answers `not_leader`. The slowest write takes 3 s.

**Test:** `DegradedDiskTest.GroupAcceptsWritesIfItsLeaderCannotWriteSegmentFiles` and `StalledMemberTest.LeaderThatCannotFlushFailsNoWriteWithoutASpareNode`.
`HungFlushTest.LeaderFailsNoWrite`.
