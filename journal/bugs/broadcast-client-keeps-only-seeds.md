# broadcast-client-keeps-only-seeds: with `addressing broadcast`, a client fails once its seeds are down

**Found by:** an independent model-run test of client histories under faults.

**Symptom:** After its only seed was killed, a client that had made 100 requests failed every further one, in a cluster with four running
nodes.

**Cause:** `ClusterView::ApplyAdjustment` returns early for a transient adjustment, so its members never become contacts.

**Fix:** The client keeps the members of a transient adjustment as contacts. It still keeps no image and no route.

**Test:** `ClientReachabilityTest.BroadcastClientOutlivesItsSeed`.
