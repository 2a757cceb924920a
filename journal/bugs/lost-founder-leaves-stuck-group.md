# lost-founder-leaves-stuck-group: a node that was lost while it founded a group left it without a quorum

**Found by:** an independent model-run test of the replication and handoff protocols.

**Symptom:** A joining node was lost within 2 ms of a new group's first election. The empty group never had a quorum again, so `status` was
critical, `/readyz` was 503 on two nodes, and `safe-to-stop` refused both.

**Cause:** Founding replicas started unverified, so a quorum needed all three until their verification entries applied. The survivors had seen a
leader, so they did not delete themselves either.

**Invariant:** A replica is verified only if it has lost nothing that a quorum counted.

**Fix:** While the founder is in term 1, in the process that created the group, it marks one snapshot per member as founding, and that recipient starts verified.
Until then every quorum needs the founder or both founding snapshots, so the recipient has been in none. The founder is verified when it leaves term 1,
so its first election still needs all three. The Spin models start from verified replicas, and need no change.

**Rejected:** Deleting the group leaves its route unavailable until an operator acts. Marking every snapshot of term 1 would let a paused founder verify a wiped disk.

**Lost replies:** A member whose founding reply was lost still started unverified, since its repeated request looked like that of a disk that was rolled back. The request now has an id that only the process knows,
until a fetch succeeds, and the founder marks the reply again for the same id. An id for each attempt did not fix the test: a timeout ends the attempt.

**Cost:** Two wire fields.

**Tests:** `ReplicaRebuildTest.GroupWhoseFounderIsLostAfterItsFirstElectionRecovers`, `GroupFoundingTest.GroupSurvivesTheLossOfAnyMemberAtItsFirstElection`,
`GroupFoundingTest.GroupSurvivesALostFoundingReplyAndTheLossOfItsFounder`, `GroupFoundingTest.MemberThatFetchesItsReplicaAgainIsUnverified`.
