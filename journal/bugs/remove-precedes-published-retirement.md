# remove-precedes-published-retirement: `node remove` returned before a retirement was published, and a restart left that group without a quorum

**Found by** an independent model-run test of 0.7.0.

**Symptom.** After seven nodes had shrunk to three and one restarted, an empty group waited for two removed nodes, in about one trial of five.

**Cause.** A restarted member needs a quorum to apply the retirement again, and no saved view had it.

**Fix.** The remaining nodes [save it with the mode](stop-after-drain-orphans-group.md). Eight of eight trials then ended healthy.

**Test.** `AgedClusterTest.NodeCommandSavesARetirementThatGossipHasNotSpread`.
