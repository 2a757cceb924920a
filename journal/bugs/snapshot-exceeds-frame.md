# snapshot-exceeds-frame: a group whose checkpoint exceeded 32 MiB could never rebuild a replica

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** With about 7,000 buckets of 1 KiB keys in one group, a spare logged `exceeds 33554432 bytes` without end.

**Cause:** One reply carried the whole manifest.

**Fix:** The reply has the first 64 KiB and a checksum. The rest follows in chunks after the files, so only the final round's manifest is transferred.

**Test:** `ReplicaRebuildTest.GroupWithACheckpointLargerThanAFrameIsRebuilt`.

One later run on real processes, with 57,831 buckets on an oversubscribed machine, rebuilt none of six groups within 50 s. Its fetches ended
in timeouts, not at the frame limit. The cause was not traced. The next run, under less load, rebuilt all groups.
