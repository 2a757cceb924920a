# finished-batches-block-writes: completed batches of other clients make an idle group refuse writes

**Found by:** an independent model-run test of client histories under faults.

**Symptom:** After about 56 clients had each written one batch of 5,000 records to one group within seconds, the group refused every write
as `overloaded` for about 10 s.

**Cause:** A client reports finished sequence numbers only in its next write to the group. The results of its last request stay in the
deduplication table until the floor passes, and a full table refuses everyone.

**Open.** Intended fix: send a low-water mark without mutations when the queue drains and on close, and reserve table space for small
requests.

**Test:** `SharedResourceTest.FinishedBatchesOfOtherClientsBlockNoWrite` is the expected failure.
