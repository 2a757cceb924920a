# dead-old-node-never-exits: A dead node of the previous release never learned of its removal

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A node was down during the upgrade, and was declared dead so that `upgrade finalize` could run. It booted over a minute later, kept running, and answered `status` with a total outage.

**Cause.** The other nodes refused its frames for their version, before gossip could tell it. Only their own probes did, and those end when gossip forgets the node.

**Fix.** The version gate does not apply to a removed or dead node of the previous release. It has no replica, and is treated like a removed node of this release.
Answering only `kCheckRemoval` was rejected: a node without replicas never sends it, and a refused gossip frame fails the connection that it shares.

**Cost.** A removed node of 0.7.0 that keeps running still coordinates operator commands, as it did before `upgrade finalize`.

**Test.** `UpgradeTest.OldNodeThatReturnsAfterTheUpgradeLearnsThatItIsDead`.
