# moved-seed-blocks-new-clients: A new client with two seeds fails after one of them has changed its address (fixed)

**Found by** an independent model-run test of the clients and connectors. It is a regression against 0.5.0, which bound to a single answer and so had [k10-foreign-seed](k10-foreign-seed.md).

**Symptom.** In a healthy cluster, every command exited with 3: "only A answers, and its cluster has none of the other seeds".

**Cause.** The fix for [k10-foreign-seed](k10-foreign-seed.md) confirms a single vote by the addresses that the voter's cluster knows, and gossip keeps only each node's latest.

**Fix.** The [seeds carry the cluster id](../named-clusters.md), so one answer suffices. Without the id, the client fails with an error that names that form.

**First attempt.** It gossiped up to eight previous addresses of each node. It was undone, because it
[lost writes](previous-address-binds-foreign-cluster.md): a released address is the one that a pool gives to another cluster next.

**Why no rule without the id can fix it.** A client has the seeds `a` and `b`. A node of cluster B answers at `a`, and another node of B once had `b`, where nothing answers now.

- In the first run, the client belongs to B. It should bind.
- In the second, it belongs to cluster A. Its seed `a` is outdated, and `b` is a node of A that is stopped. If it binds, it writes to B.

The client's options and all messages are equal in both runs, and B's nodes need never have heard of A. So every rule binds in both or in neither, whatever it waits
for, and whether `b` is silent or refuses the connection. Refusing fails a start with an error; binding loses acknowledged writes. Only the cluster id distinguishes the runs. The error names
both possible causes and that remedy.

**Test.** `test_one_seed_with_the_id_suffices_after_the_other_has_moved`.
