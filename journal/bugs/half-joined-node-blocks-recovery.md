# half-joined-node-blocks-recovery: A node that refused to join kept recovered ranges withheld

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A new node's `--join` named only lost nodes, and a second new node named it and the survivor. `status` listed the first as healthy, and the ranges stayed withheld.

**Cause.** The second node gossiped the first one's entry. The first refused the cluster's gossip but answered surveys, so the node lists never agreed.

**Fix.** The list of a node without a cluster id is ignored, and `status` reports it as `node_not_joined`.

**Test.** `RecoveryRunbookTest.NodeThatRefusesToJoinIsNamedAndBlocksNoConfirmation`.
