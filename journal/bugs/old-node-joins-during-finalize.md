# old-node-joins-during-finalize: An old node could join between the last check and the publication

**Found by** a model's reading of the [rolling upgrade](../rolling-upgrade.md).

**Symptom.** An empty node of the previous release that joined then could get a replica and was then refused. Its group logged no version until the replica was replaced.

**Cause.** Only the published version refused a node, and the command checks the nodes one round earlier.

**Fix.** A prepared node refuses old nodes that it does not know. The command publishes only after a round in which every node was prepared and knew the same nodes, so none can join afterwards.
A known node can still go back while it is unprepared.

**Cost.** After an interrupted `upgrade finalize`, a new node needs this release.

**Test.** `UpgradeTest.OldNodeCannotJoinOnceEveryNodeIsPrepared`.
