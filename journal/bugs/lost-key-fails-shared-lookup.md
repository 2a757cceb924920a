# lost-key-fails-shared-lookup: the look-up of a lost key failed the writes that shared it

**Found by:** `LostRangeWriteTest.OneWriteDelaysNoHealthyWrite` on other schedules, 2 of 48.

**Symptom:** A new client's write to a healthy key took up to 2 s, beside one write to a lost range of the same index page.

**Cause:** A node makes one look-up per page, for the key of its first waiter. It ignored the reply that no owner exists, and after three rounds refused all waiters.

**Fix:** The empty result of a broadcast ends the look-up, and the waiting writes are forwarded by their own keys.

**Cost:** For 250 ms, that node forwards the page's misses one by one.

**Tests:** The same test, which now passes on offsets 0 to 48, and `LostRangeLookupTest`. In the latter, on six schedules, 41 to 47 look-ups fail without the fix and at most one with it.
