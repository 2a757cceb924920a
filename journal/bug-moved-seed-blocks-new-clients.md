# moved-seed-blocks-new-clients: A new client with two seeds failed after one of them had changed its address

**Found by** an independent model-run test of the clients and connectors. No release had it.

**Symptom.** In a healthy cluster, every command exited with 3: "only A answers, and its cluster has none of the other seeds".

**Cause.** The fix for [k10-foreign-seed](bug-k10-foreign-seed.md) confirms a single vote by the addresses that the voter's cluster knows, and gossip kept only each node's latest.

**Fix.** A node takes its previous addresses from its own saved or gossiped entry and announces them, up to the first four and the last four.

**Cost.** The entry of a node that has moved is longer. A client that has only one running seed and addresses beyond those eight still needs the cluster id.

**Test.** `test_one_seed_suffices_after_the_other_has_moved`.
