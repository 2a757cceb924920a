# snapshot-exceeds-frame: a group whose checkpoint exceeds 32 MiB cannot rebuild a replica

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** With `bucket-capacity 4KiB` and 1 KiB keys, groups of about 7,000 buckets stayed under-replicated beside a spare node, which
logged that a message exceeds 33554432 bytes.

**Cause:** `OpenSnapshotReply` carries the whole manifest in one frame, and nothing bounds a group's bucket count.

**Open.** Intended fix: transfer the manifest in chunks, like the segment files.

**Test:** `ReplicaRebuildTest.GroupWithACheckpointLargerThanAFrameIsRebuilt` is the expected failure.
