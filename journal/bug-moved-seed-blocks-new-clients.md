# moved-seed-blocks-new-clients: A new client with two seeds fails after one of them has changed its address (open)

**Found by** an independent model-run test of the clients and connectors. No release had it.

**Symptom.** In a healthy cluster, every command exited with 3: "only A answers, and its cluster has none of the other seeds".

**Cause.** The fix for [k10-foreign-seed](bug-k10-foreign-seed.md) confirms a single vote by the addresses that the voter's cluster knows, and gossip keeps only each node's latest.

**State.** Open. An attempt gossiped up to eight previous addresses of each node. It was undone, because it
[lost writes](bug-previous-address-binds-foreign-cluster.md): a released address is the one that a pool gives to another cluster next. Counting such an address only
after the other seeds have failed would narrow that, but a client whose own cluster is down would still see exactly what this one sees. The cluster id avoids the bug.

**Test.** `test_one_seed_suffices_after_the_other_has_moved` is the expected failure.
