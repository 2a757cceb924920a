# slow-group-takes-credits: batches for a slow group starved another group of the same leader

**Found by:** an independent model-run test of the clients and the HTTP API.

**Symptom:** While four clients wrote batches to a group with 100 ms syncs, 97% of a fifth client's puts to a healthy group with the same
leader ended as `overloaded`.

**Cause:** One `CreditPool` served all groups that an event loop leads. The slow group's writes held its bytes until they committed and lowered
its limit, and the oldest call is served first. The memory for writes in progress was shared in the same way.

**Fix:** A credit names its group, and each group has its own pool, latency and limit. A pool grants its limit divided by the number of busy
pools, so the node's bounds are unchanged. Once the memory for writes is full, a group that holds under a sixteenth of it is still admitted.

**Cost:** A client requests one credit per group instead of one per leader. A group's limit starts at the minimum on a new leader, and takes
about 0.7 s to reach the maximum.

**Tests:** `SharedResourceTest.BatchesForASlowGroupFailNoBatchForAnotherGroupOfItsLeader` and
`WriteAdmissionTest.GroupThatCommitsNothingLeavesMemoryAndCreditsForAnother`.
