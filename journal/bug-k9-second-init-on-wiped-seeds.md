# k9-second-init-on-wiped-seeds: a second `init` on wiped, isolated seeds creates another cluster (open)

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** Three removed and emptied seeds restarted behind a partition. `init` succeeded, and scans through them returned no records.

**Cause:** Empty seeds that hear from nobody have the same state and inputs as a first installation, where `init` must succeed. No rule on the nodes can tell the two apart,
and a longer wait only needs a longer partition.

**Fix:** Partial. The caller can know: with `--cluster-id`, `init` waits for that cluster and creates none. Once the partition heals, `status` of the old cluster reports the seeds as
`foreign_cluster`. An `init` whose node was paused past its deadline no longer creates a cluster either.

**Test:** `IsolatedEmptySeedsTest.InitCreatesNoSecondCluster` is the expected failure. The other two tests of that suite and
`InitTest.NodeThatIsPausedPastTheDeadlineCreatesNoCluster` cover the partial fix.
