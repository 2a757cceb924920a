# missing-state-directory: a replica without its empty state directory is neither repaired nor replaced

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** After the empty `state-<id>` directories of a stopped node had been removed, it logged `cannot list` without end, and its
groups stayed under-replicated.

**Cause:** `ReconcileDirectory` returns `kNotFound`, which counts as a passing error. Nothing recreates the directory, and the replica keeps
answering heartbeats.

**Open.** Intended fix: create the directory when a store opens and when a segment file is created.

**Test:** `ReplicaRebuildTest.ReplicaWithoutItsEmptyStateDirectoryRecovers` is the expected failure.
