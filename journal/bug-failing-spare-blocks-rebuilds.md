# failing-spare-blocks-rebuilds: one spare node with a failing disk blocks every rebuild

**Found by:** an independent model-run test.

**Symptom:** After a node was lost, all six of its groups stayed at two replicas, although each had a working node to move to. A new node
whose segment reads failed was their learner, and `status` named only the lost node.

**Cause:** The failing node never completes a snapshot, so it keeps the fewest memberships, by which `SelectReplacement` ranks. By reading,
each new fetch also counts as progress, so the learner is never abandoned.

**Open.** Intended fix: abandon a learner whose fetches keep failing, skip it for some minutes, and name it in `status`.

**Test:** `DegradedDiskTest.SpareNodeThatCannotReadSegmentFilesBlocksNoRebuild` is the expected failure.
