# lost-founder-leaves-stuck-group: a node that is lost while it founds a group leaves it without a quorum

**Found by:** an independent model-run test of the replication and handoff protocols.

**Symptom:** A joining node was lost within 2 ms of a new group's first election. The empty group never had a quorum again, so `status` was
critical, `/readyz` was 503 on two nodes, and `safe-to-stop` refused both.

**Cause:** Founding replicas start unverified, so a quorum needs all three until their verification entries apply. The survivors have seen a
leader, so they do not delete themselves either.

**Open.** Intended fix: let survivors that provably never stored a command verify each other, or delete a group whose reachable members hold
none.

**Test:** `ReplicaRebuildTest.GroupWhoseFounderIsLostAfterItsFirstElectionRecovers` is the expected failure.
