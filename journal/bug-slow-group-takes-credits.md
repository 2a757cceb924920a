# slow-group-takes-credits: batches for a slow group starve another group of the same leader

**Found by:** an independent model-run test of the clients and the HTTP API.

**Symptom:** While four clients wrote batches to a group with 100 ms syncs, 97% of a fifth client's puts to a healthy group with the same
leader ended as `overloaded`.

**Cause:** One `CreditPool` serves all groups that an event loop leads. The slow group's writes hold its bytes until they commit and lower
its limit, and the oldest call is served first.

**Open.** Intended fix: name the group in a credit request, bound each group's share, and keep one group's latency out of the others' limit.

**Test:** `SharedResourceTest.BatchesForASlowGroupFailNoBatchForAnotherGroupOfItsLeader` is the expected failure.
