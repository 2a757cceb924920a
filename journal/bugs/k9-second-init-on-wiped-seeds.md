# k9-second-init-on-wiped-seeds: a second `init` on wiped, isolated seeds creates another cluster (partly fixed)

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** Three removed and emptied seeds restarted behind a partition. `init` succeeded, and scans through them returned no records.

**Cause:** Empty seeds that hear from nobody have the same state and inputs as a first installation, where `init` must succeed. No rule on the nodes can tell the two apart,
and a longer wait only needs a longer partition.

**Fix:** The id must come from outside the data directories. `init` creates no cluster if [its cluster file, its `--seeds` or a node's `--join`](../named-clusters.md) has one, and it
writes that file by default. Once the partition heals, `status` of the old cluster reports a second one as `foreign_cluster`. An `init` whose node was paused past its deadline creates no cluster either.

Each node also writes the id to its `--cluster-id-file`, which the package's unit puts outside the data volume, and takes part in no `init` while that exists. It may still join any cluster, so a machine can be moved.
The cost is one more step to start over on the same machines, which the refusal names.

**What remains:** On machines that lack that file, such as reimaged ones and containers, an `init` from another directory, or with other seeds after every node has changed its address, if its seeds have no id, nor the join list of a node that they hear from. Clients whose seeds have the id refuse that second cluster. TiKV does the same: a placement
driver that is deployed anew draws a new id, and the old stores then fail with a [mismatch](https://github.com/pingcap/tidb/issues/5681).

**Test:** `IsolatedEmptySeedsTest`, of which `InitCreatesNoSecondCluster` is the expected failure; `test_init_creates_no_cluster_while_its_cluster_file_exists`; `test_init_creates_no_cluster_on_nodes_with_a_cluster_id_file`; `test_default_cluster_file_guards_only_its_own_nodes`;
`InitTest.NodeThatIsPausedPastTheDeadlineCreatesNoCluster`.
