# changes-hangs-on-locked-output: `changes` hung while its caller held a lock on the output (fixed)

**Found by:** a model-run test, before any release had it.

**Symptom:** A job locked its file with `lockf` and ran `changes` into it. Both waited forever.

**Cause:** The [lock of a batch](overlapping-changes-splice-records.md) is the file's last possible byte, which a lock of the whole file covers.

**Fix:** The command waits only for a lock that starts at that byte, and otherwise writes without one. It polls, since a blocking call could still meet another program's lock.

**Test:** `test_output_that_the_caller_has_locked_is_written`.
