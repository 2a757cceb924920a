# missing-thread-directory: a node started without its `thread-N` directory

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** Each node created a new `thread-1`, which took over replicas. Putting the old directories back left 28 ranges unavailable.

**Cause:** Nothing recorded which event loops had existed, so the absence passed for a raised `--threads`.

**Fix:** The first loop's inventory lists each `thread-N/identity` before any loop runs. A directory of 0.5.0 gains the entries at its first start. If
one is missing at that very start, its successor is [unconfirmed](k3-empty-volumes-lose-writes.md).

**Test:** `test_node_does_not_start_without_the_directory_of_a_thread`.
