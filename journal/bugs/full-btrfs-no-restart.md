# full-btrfs-no-restart: a node could not restart on a full copy-on-write file system

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** On a full Btrfs, the start ended with `disk_full: cannot write .../wal/<id>.wal`.

**Cause:** `PrepareForWriting` rewrites the newest WAL batch and returns any error. On such a file system an overwrite needs free space.

**Fix:** The start continues, and the rewrite precedes the next batch. Unless the witness shows that the batch was synced, the replicas start unverified.
They become verified only through a later batch, so no majority counts on a batch that may be only in the page cache.
A start that must replace a group's checkpoint, because its log records are unusable, failed likewise. That checkpoint is now retried like the one of an
installed snapshot, and only its replica waits.

**Cost:** A node that was killed during a sync, or rebooted, stays unverified until its disk has space.

**Test:** `DegradedDiskTest.NodeRestartsOnAFullCopyOnWriteFileSystem`, `GroupDiskTest.StartOnAFullDiskPostponesTheCheckpointThatSkipsUnusableRecords` and
`WalTest.RestartOnAFullCopyOnWriteDiskKeepsTheBitsOnlyIfTheLastBatchWasSynced`.
