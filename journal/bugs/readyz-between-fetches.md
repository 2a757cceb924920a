# readyz-between-fetches: `/readyz` succeeded between a voter's failed attempts to fetch its replica

**Found by:** reading the [previous fix](readyz-without-replica.md); shown in a simulated cluster.

**Symptom:** A node that had lost a replica and could not store the snapshot reported ready.

**Cause:** Readiness counted a missing replica only while a fetch was running.

**Fix:** It also counts one whose last fetch failed in the last six seconds.

**Test:** `SnapshotCatchUpTest.NodeIsNotReadyBetweenFailedFetches`.
