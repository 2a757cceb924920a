# slow-run-replaces-newer-point: A slow backup became the newest point, without the records of later ones (fixed)

**Found by:** an independent model-run test of backup chains.

**Symptom:** A full run was paused while two increments finished and a third was killed. `restore` took the full run, and lacked the records of both increments.
Without the killed one, the full run was in no point and no later increment followed it, so a weekly full run beside hourly increments was never used.

**Cause:** A run joins the points that were begun while it ran. Newer runs replaced it only in the points that they had joined too, and it kept the killed run's.

**Fix:** A run leaves all points from the first one of a newer run of its shard. The next increment follows a full run that began after its lineage's own.
Any finished run is a valid parent, since the window starts at that run's cursor.

**Tests:** `BackupCatalogTest.SlowRunDoesNotReplaceANewerOne`, `IncrementFollowsAFullRunThatOthersOverlapped`.
