# unequal-threads-no-rebuild: with very unequal `--threads`, a lost node's replicas are never rebuilt

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** With 16, 1, 1 and 1 threads, 24 of 38 groups stayed under-replicated after one small node was killed.

**Cause:** The cluster founds two groups per event loop, although each needs three processes. The small processes reach
`kMaxMembershipsPerNode`, which a repair obeys too.

**Open.** Intended fix: derive the group count from the loops that can share groups, or let a repair exceed the cap.

**Test:** `ReplicaRebuildTest.GroupsAreRebuiltIfOneProcessHasMostEventLoops` is the expected failure.
