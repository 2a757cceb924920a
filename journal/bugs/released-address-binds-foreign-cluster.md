# released-address-binds-foreign-cluster: One foreign seed wins if another seed has the address of its stopped node (partly fixed)

**Found by** a model's reading of [previous-address-binds-foreign-cluster](previous-address-binds-foreign-cluster.md), and reproduced on real processes.

**Symptom.** Two clusters share an address pool. A node of B stops, and a node of A takes its address. A new client has that seed, another of A, and an
outdated one that now belongs to B. While the two of A are silent, the client binds to B, and reads and writes there.

**Cause.** The fix for [k10-foreign-seed](k10-foreign-seed.md) accepts a single vote if the voter's cluster has a node at another seed's address.

**Fix.** [Seeds carry the cluster id](../named-clusters.md), and without one, two of three or more seeds must agree before a read or a write.

**What remains.** A client with no id and two seeds, or an operator command without one. A client of B whose seeds are that voter and its stopped node receives exactly the same messages, and must bind.

| Idea | Objection |
|---|---|
| Always require two votes | A client with two seeds cannot start with one node down, against guarantee 14 |
| Wait longer for the silent seeds | It moves the threshold, and delays every start with a seed down |
| Let the voter omit an address at which another cluster has answered | It probes neither removed nor forgotten nodes, and the clusters need not reach each other |

The client of TiKV's placement driver likewise learns the id from its endpoints, and then [checks that they match](https://github.com/tikv/pd/pull/5281).

**Test.** `test_foreign_seed_is_not_confirmed_by_an_address_that_its_cluster_has_released`, whose case with two seeds is the expected failure.
