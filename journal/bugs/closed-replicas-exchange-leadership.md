# closed-replicas-exchange-leadership: two replicas with closed states handed the leadership back and forth at every tick

**Found by:** an independent model-run test of disk faults; reproduced in a simulated group.

**Symptom:** With two damaged replicas, the term rose 20 times a second, with a sync and a log line each time. No write was lost.

**Cause:** A closed leader without a caught-up, open follower handed over to any reachable voter.

**Fix:** It hands over only to a follower that is caught up and open, and otherwise leads until it reopens.

**Test:** `DamagedSnapshotTest.ClosedReplicasDoNotExchangeTheLeadership`.
