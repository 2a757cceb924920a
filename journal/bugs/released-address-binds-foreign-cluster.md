# released-address-binds-foreign-cluster: One foreign seed wins if another seed has the address of its stopped node

**Found by** a model's reading of [previous-address-binds-foreign-cluster](previous-address-binds-foreign-cluster.md), and reproduced on real processes.

**Symptom.** Two clusters share an address pool. A node of B stops, and a node of A takes its address. A new client has that seed, another of A, and an
outdated one that now belongs to B. While the two of A are silent, the client binds to B, and reads and writes there.

**Cause.** The fix for [k10-foreign-seed](k10-foreign-seed.md) accepts a single vote if the voter's cluster has a node at another seed's address.

**Fix.** [Seeds carry the cluster id](../named-clusters.md), and without one, two of three or more seeds must agree before a read or a write.

**Second fix, in 0.8.0.** That left a client with two seeds, and every operator command. A client of B whose seeds are that voter and its stopped node receives exactly the same messages, so one of the two must be refused.
Now both are: any list of several seeds needs two votes, or the cluster id. So does every command that changes a cluster, except those of a recovery (`node ...` and `repair`), which must work through the last seed.

**Cost.** A new client with exactly two seeds and no id cannot start while one is down. Nor can `config set`, `cert revoke`, `copies delete` or `compact` with one seed up. The error says how to add the id.

**What remains.** One seed without an id names no cluster. `status`, `repair` and the `node` commands can still reach the other cluster, where the last fail unless it has the nodes that they name.

| Idea | Objection |
|---|---|
| Wait longer for the silent seeds | It moves the threshold, and delays every start with a seed down |
| Let the voter omit an address at which another cluster has answered | It probes neither removed nor forgotten nodes, and the clusters need not reach each other |

The client of TiKV's placement driver likewise learns the id from its endpoints, and then [checks that they match](https://github.com/tikv/pd/pull/5281).

**Test.** `test_foreign_seed_is_not_confirmed_by_an_address_that_its_cluster_has_released` and `ClusterBindingTest`.
