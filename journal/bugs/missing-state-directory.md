# missing-state-directory: a replica without its empty state directory was neither repaired nor replaced

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** After the empty `state-<id>` directories of a stopped node had been removed, it logged `cannot list` without end, and its groups stayed
under-replicated.

**Cause:** `ReconcileDirectory` returned `kNotFound`, which counts as a passing error, and nothing recreated the directory.

**Fix:** A store whose manifest names no file creates its directory when it opens. One that disappears under a running node is recreated at the next
start.

**Test:** `ReplicaRebuildTest.ReplicaWithoutItsEmptyStateDirectoryRecovers`.
