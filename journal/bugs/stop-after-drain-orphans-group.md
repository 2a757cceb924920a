# stop-after-drain-orphans-group: Stopping nodes when `node drain` or `node remove` returned orphaned a group

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Empty groups stayed without a quorum, in 2 of 15 drains and 4 of 31 removals of 9 nodes among 12. After a drain their hosts counted for the lease, and the cluster stopped.

**Cause.** The command ignored a group once a replica had applied its retirement. The members gossip that in their next round, up to a second later.

**Fix.** Each node command publishes the retirements that only its report has. The request that makes every node save a mode carries those among the latest 2,048 changes of the table. So does the disk check of `safe-to-stop`. None of 56 shrinks in the original script then failed.

**Cost.** About 30 bytes for each recent retirement entry in those requests. Nodes of 0.7.0 merge them too.

**Tests.** `AgedClusterTest.NodeCommandSavesARetirementThatGossipHasNotSpread`, `ShrinkTest`.
