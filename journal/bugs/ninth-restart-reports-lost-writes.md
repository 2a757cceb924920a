# ninth-restart-reports-lost-writes: From the ninth restart on, increments reported lost writes (fixed)

**Found by:** a model-run test, before any release had it.

**Symptom:** After nine ordinary restarts, `backup` reread whole groups as lost, and `restore` exited with 1 for keys that clients had erased.

**Cause:** A bucket joined the two closest of its [clock gaps](reverted-disks-drop-backed-up-records.md). That keeps the wide distances, so it soon joined the newest two, over the last run's cursor.

**Fix:** Only the older half is joined.

**Rejected:** joining the oldest two. A node that restarts nine times between two runs would then cover the cursor, whereas its own gaps are the closest.

**Remainder:** A cursor that is more than four restarts of a group's leader old can still get a needless `lost`.

**Tests:** `CursorBetweenTheLastTwoRestartsIsNeverCovered`, `BurstOfRestartsDoesNotCoverAnEarlierCursor`.
