# restore-revives-erased-after-loss: A restore brought back erased keys after a loss, and exited with 0 (fixed)

**Found by:** a model-run audit of 0.7.0.

**Symptom:** A point kept the keys that were erased between the last run and a loss, or among many erasures after it. `restore` stored them, and only printed their count.

**Cause:** The erasure is lost with the log, or [joined into a hull](joined-erasures-drop-lost-records.md), so nothing tells it from a lost record.

**Fix:** `restore` stores every other record, and exits with 1 while the cluster lacks such a one. `--lost-records restore` or `skip` decides. It withholds them by default, since a restore erases nothing and so cannot undo a wrong guess.

**Cost:** A script that restores after a loss needs the option.

**Tests:** `test_many_erasures_leave_the_lost_records_in_the_chain`, `test_chain_keeps_the_writes_that_a_reversion_lost`.
