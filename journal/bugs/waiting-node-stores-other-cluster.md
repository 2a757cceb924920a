# waiting-node-stores-other-cluster: A node whose `--join` named one cluster held replicas of another (fixed)

**Found by** a model-run test of `init` on real processes.

**Symptom.** Three empty nodes had no id in `--join`, and a fourth had one. The fourth was paused during `init`, which created a new cluster. Once resumed, it refused
that cluster's gossip, but received four replicas, led one group, and stayed in its `status` as up.

**Cause.** Only a node with a cluster refused the gossip of a node that names another. Nodes without one added it to their views, which became the view of the new cluster.
Its refusal of the ballot was the only guard, and a majority need not wait for that.

**Fix.** A node merges no message that requires another cluster than its own, even if it has none. It remembers the sender instead, and takes part in no `init` until it
restarts, or the same address sends a probe without an id. A timeout would only delay the second cluster, since `init` retries for a minute.

**What remains.** A node that is down from the start tells nobody its id. That is [k9](k9-second-init-on-wiped-seeds.md).

**Test.** `test_paused_node_that_names_a_cluster_prevents_init`.
