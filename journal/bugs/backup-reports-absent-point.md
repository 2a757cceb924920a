# backup-reports-absent-point: `backup` reported a complete point that could not be restored (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** With a backslash in the S3 prefix, or a directory that was moved during the run, `backup` exited with 0 and `restore` found no such point.

**Cause:** A run invented its point if the last listing lacked it or failed, and never looked for its own files.

**Fix:** The listings before the copy and before the manifest must have the run's marker. The one after it must have its manifest, those of its ancestors, and its parts. A plain backup, which had the same fault if its directory was replaced, reads itself back.

**Cost:** five more listings for each run, and one read of a plain backup.

**Tests:** `RunFailsIfItsMarkerOrAnAncestorDisappears`, `test_run_that_no_listing_shows_fails`.
