# changes-takes-erofs-for-synced: `changes` took a sync that failed with `EROFS` for a success (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** The output's ext4 volume was aborted between a write and its sync. The cursor was saved, and 300 records were in no output.

**Cause:** `EROFS` and `EINVAL` were taken to mean a special file. An aborted ext4 returns the first for data that it has discarded.

**Fix:** Only a character device needs no sync. For a file, every error fails the command and keeps the cursor.

**Test:** `test_late_write_error_fails_the_command`.
