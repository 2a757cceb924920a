# range-alert-silent-after-restart: `RpstoreRangeUnavailable` stayed silent after a restart of all nodes

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** A range's three replicas stayed down, and both inputs of the alert were 0 on every node.

**Cause:** The metric counted gossiped routes, and no running node had that one.

**Fix:** While two nodes are down or have left, one node with an HTTP port runs `status` every 10 s. It raises `groups_without_quorum` to 1 if keys have no known group. Saving the routes would
miss a range that a forced recovery left with no owner.

Cost: that `status`, also for good in a cluster from which two nodes were removed.

**Test:** `LostGroupTest.MetricsCountAForgottenGroupUntilRepair`.
