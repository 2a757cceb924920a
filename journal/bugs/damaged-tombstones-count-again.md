# damaged-tombstones-count-again: a damaged `tombstones` file counted as a new corruption at every start

**Found by:** reading; shown in a simulated group.

**Cause:** The node continued without the file's contents, but replaced it only when it next archived a tombstone.

**Fix:** The start replaces it with an empty one.

**Test:** `TombstoneArchiveTest.DamagedFileIsReportedOnlyAtTheFirstStart`.
