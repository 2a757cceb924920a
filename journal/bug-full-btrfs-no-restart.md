# full-btrfs-no-restart: a node cannot restart on a full copy-on-write file system

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** On a full Btrfs, the start ended with `disk_full: cannot write .../wal/<id>.wal`.

**Cause:** `PrepareForWriting` rewrites the newest WAL batch and returns any error. On such a file system an overwrite needs free space.

**Open.** Intended fix: start with the rewrite pending, and count the batch as unsynced until it succeeds.

**Test:** `DegradedDiskTest.NodeRestartsOnAFullCopyOnWriteFileSystem` is the expected failure.
