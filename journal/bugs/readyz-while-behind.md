# readyz-while-behind: `/readyz` is 200 while a replica is far behind

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** A restarted node was ready with 5% of its group's data. Stopping the next node on that signal blocked the range's writes for 10
s.

**Cause:** `NodeMonitor` takes `ReplicaStatus::verified` for "caught up". It only means that the replica has lost nothing that it
acknowledged.

**Fix:** A follower counts as catching up until it has applied the commit index that its leader sent 2 to 4 s ago, or the first one after its
start or an election. The current index would make every follower under load unready. Cost: an overloaded node that lags by that much is unready too.

**Test:** `SnapshotCatchUpTest.NodeIsReadyOnlyOnceItsReplicaHasCaughtUp`.
