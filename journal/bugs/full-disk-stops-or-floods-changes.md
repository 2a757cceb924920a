# full-disk-stops-or-floods-changes: One nearly full disk made `changes` fail, or repeat all recent writes (fixed)

**Found by:** a model-run test, before any release had it.

**Symptom:** A follower printed 100,000 lines for 2,000 records in 5 s. Without an earlier window, its second run failed.

**Cause:** The first [fix for full disks](follower-exhausts-log-on-full-disk.md) logged no clock at all, so no cursor passed the last writes.

**Fix:** The leader still logs the first clock, one after each change, and a few more.

**Test:** `LogsFewClocksAndRepeatsNothingWhileTheDisksAreFull`.
