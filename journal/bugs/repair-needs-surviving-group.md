# repair-needs-surviving-group: `repair` never succeeded if no group had a replica left

**Found by** an independent model-run test of the operator's commands.

**Symptom.** Only a drained node survived. After step 4 and with three active nodes, every `repair` ended with "no group is known".

**Cause.** `repair` gives a lost range to an existing group. Nodes found none while gossip has enough routes, even those of lost groups, or has no route at all.

**Fix.** If every node answers and no group is left, `repair` founds an empty one. Its other checks then apply as if that group had survived.

**Test.** `RecoveryRunbookTest.RepairFoundsAGroupIfNoneHasSurvived`.
