# readyz-while-behind: `/readyz` is 200 while a replica is far behind

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** A restarted node was ready with 5% of its group's data. Stopping the next node on that signal blocked the range's writes for 10
s.

**Cause:** `NodeMonitor` takes `ReplicaStatus::verified` for "caught up". It only means that the replica has lost nothing that it
acknowledged.

**Open.** Intended fix: count a replica as not ready while it fetches a snapshot, or while its applied index is far below the leader's
commit index.

**Test:** `SnapshotCatchUpTest.NodeIsReadyOnlyOnceItsReplicaHasCaughtUp` is the expected failure.
