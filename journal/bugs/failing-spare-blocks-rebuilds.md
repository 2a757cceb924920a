# failing-spare-blocks-rebuilds: one spare node with a failing disk blocked every rebuild

**Found by:** an independent model-run test.

**Symptom:** After a node was lost, all six of its groups stayed at two replicas, although each had a working node to move to. A new node
whose segment reads failed was their learner, and `status` named only the lost node.

**Cause:** The failing node never completes a snapshot, so it keeps the fewest memberships, by which `SelectReplacement` ranks. By reading,
each new fetch also counts as progress, so the learner is never abandoned.

**Fix:** A fetch counts as progress only where it gets further than the learner's earlier ones, so the learner is abandoned after 15 s, and its leader
ranks it last for two minutes. A node that repeatedly cannot store a snapshot also gossips a [disk fault](hung-disk-never-replaced.md), which spares
the other leaders the attempt and names it in `status`. It is ranked last and not excluded, so a fault that has ended cannot block the only spare.

**Test:** `DegradedDiskTest.SpareNodeThatCannotReadSegmentFilesBlocksNoRebuild` and `StalledMemberTest.SpareNodeWithAHungDiskBlocksNoRebuildAndIsNamed`.
