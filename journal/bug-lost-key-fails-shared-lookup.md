# lost-key-fails-shared-lookup: the look-up of a lost key failed the writes that shared it

**Found by:** `LostRangeWriteTest.OneWriteDelaysNoHealthyWrite` on other schedules, 2 of 48.

**Symptom:** A new client's write to a healthy key took up to 2 s, beside one write to a lost range of the same index page.

**Cause:** A node makes one look-up per page, for the key of its first waiter. It ignored the reply that no owner exists, and after three rounds refused all waiters.

**Fix:** The empty result of a broadcast ends the look-up, and the waiting writes are forwarded by their own keys.

**Cost:** For 250 ms, that node forwards the page's misses one by one.

**Test:** The same test, which now passes on offsets 0 to 48. Without the fix it fails on offsets 11 and 16, but not on the default schedule.
