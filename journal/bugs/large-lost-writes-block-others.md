# large-lost-writes-block-others: large writes to a lost range made the same client's healthy writes fail as `overloaded`

**Found by:** an independent model-run test of the fix of [lost-range-blocks-healthy-writes](lost-range-blocks-healthy-writes.md).

**Symptom:** Beside 50 puts of 1 MB a second to a lost range, a quarter of the small puts to a healthy one failed.

**Cause:** The eviction at the memory bound missed the parts that were held for a look-up or a back-off, or were among 128 requests in flight. After that was fixed,
two runs in three still failed. A trace showed 68 MB in the queue of a *healthy* group, the range's former owner. Each refusal invalidated the image entry, and each look-up
returned it again. The refused write also kept its credit for 200 ms, so the queue moved at five writes a second.

**Fix:** Once its call is 250 ms old, a part is evicted if it is held or has lost its image entry while queued. A queue of misses has at most eight large records in flight.
A node releases the credit of every large write that it does not execute.

**Cost:** At the memory bound, a write whose range has just moved can be evicted although its new owner is only slow.

**Test:** `LostRangeWriteTest.LargeValuesFailNoHealthyWrite`, `WriteFlowTest.WritesWithAnOutdatedOwnerMakeRoomForAnotherGroup`, `CreditReleaseTest`.
