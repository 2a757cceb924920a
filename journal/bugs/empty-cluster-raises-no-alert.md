# empty-cluster-raises-no-alert: No alert fired while all nodes ran without their volumes (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** After a power loss, five nodes started before their volumes were mounted. Every request failed, but `RpstoreClusterDown` resolved, and no other alert fired in 29 minutes.

**Cause.** Every rule on availability needed a node that knows a group, and no metric said that a node is in no cluster.

**Fix.** `RpstoreClusterEmpty` is critical while no scraped node has a replica. `RpstoreNodeNotJoined` warns of each node whose new gauge `joined` is 0.

**Alternative.** The critical rule could read `joined` too. Nodes of 0.7.0 lack that gauge, so one joining node beside them would raise a false alert.

**Cost.** A new cluster raises the alert until `rpstore init` has run.

**Test.** `test_alerts_fire_while_nodes_run_without_their_volumes`.
