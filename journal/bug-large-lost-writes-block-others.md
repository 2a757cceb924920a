# large-lost-writes-block-others: large writes to a lost range made the same client's healthy writes fail as `overloaded` (partly fixed)

**Found by:** an independent model-run test of the fix of [lost-range-blocks-healthy-writes](bug-lost-range-blocks-healthy-writes.md).

**Symptom:** Beside 50 puts of 1 MB a second to a lost range, a quarter of the small puts to a healthy one failed.

**Cause:** The eviction at the memory bound visited only the queues. These parts were held for a look-up or a back-off, or among 128 requests in flight.

**Fix:** Held parts are evicted too once their call is 250 ms old, and a queue has at most eight large records in flight.

**Test:** `LostRangeWriteTest.LargeValuesFailNoHealthyWrite`.

**Open.** On real processes at 9fc5b2e, three runs refused 4, 38 and 0 of 300 healthy writes; a control refused none. The cause is not traced, and no test shows it.
