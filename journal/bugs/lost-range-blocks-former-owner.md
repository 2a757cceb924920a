# lost-range-blocks-former-owner: writes to a lost range failed the same client's writes to the range's former owner

**Found by:** the trace of [large-lost-writes-block-others](large-lost-writes-block-others.md).

**Symptom:** A range moved, and the cluster restarted without its new owner. A client with the old image entry wrote to that range, and its writes to the healthy former
owner then ended as `unavailable` after their timeout.

**Cause:** No node could name the owner, so no reply corrected the entry. The lost key stayed first in the healthy group's queue, and a request follows its first key.

**Fix:** A write that fails after a broadcast invalidates the entry of its first key, which then waits among the misses.

**Cost:** The other keys of that entry miss once.

**Test:** `LostRangeWriteTest.OutdatedImageEntryFailsNoWriteToTheFormerOwner`.
