# reversion-before-finalize-drops-backed-up-records: A reversion to copies from before `upgrade finalize` went unnoticed (fixed)

**Found by:** a model-run test.

**Symptom:** The disks returned to snapshots from before the upgrade. The next increment had no mark, and lacked 469 of 500 records that nobody had erased.

**Cause:** [Clock gaps](reverted-disks-drop-backed-up-records.md) waited for cluster version 0.8, which the reversion had undone.

**Fix:** They no longer wait. They change no entry's result, and 0.7.0 ignores their fields, so a replica that lacks them only answers as 0.7.0 does. `verify` therefore does not compare them.

**Remainder:** If 0.7.0 starts on the copies, its leader skips the cursor without a record.

**Test:** `RevertedWindowTest` without a finalized upgrade.
