# k4-repair-discards-learner-copy: `repair` recreated a range that a running learner stored

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** After a postponed forced recovery, `repair` created an empty bucket although a learner had all 1,000 records.

**Cause:** It judged a group as lost by its voters alone.

**Fix:** Every node says which of the planned ranges each of its replicas stores, whatever the role, route or generation. `repair` refuses if one does, or if a replica of a group without
a quorum is closed or has unapplied entries. The error names the node and the command that recovers the group. Checking the survey's groups instead would miss the replicas that the
survey drops, as in second-recovery-reuses-generation.

Cost: a copy that cannot be recovered blocks `repair` until its node is declared dead.

**Test:** `LostGroupTest.RepairDoesNotRecreateARangeThatALearnerStores`. Two older tests relied on the bug for their set-up, and now create that state directly.
