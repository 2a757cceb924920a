# unequal-threads-no-rebuild: with very unequal `--threads`, a lost node's replicas are never rebuilt

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** With 16, 1, 1 and 1 threads, 24 of 38 groups stayed under-replicated after one small node was killed.

**Cause:** The cluster founds two groups per event loop, although each needs three processes. The small processes reach
`kMaxMembershipsPerNode`, which a repair obeys too.

**Fix:** A group that is not surplus and finds no replacement under the limit of 24 memberships may use one of 384. Founding fewer groups
would not help existing clusters, or a large machine that is replaced by a small one. Cost: a small process can then hold a replica of every group.

**Test:** `ReplicaRebuildTest.GroupsAreRebuiltIfOneProcessHasMostEventLoops`.
