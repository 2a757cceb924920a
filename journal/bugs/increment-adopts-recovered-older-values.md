# increment-adopts-recovered-older-values: An increment replaced backed-up values by a survivor's older ones (fixed)

**Found by:** a model-run audit of 0.7.0.

**Symptom:** After a forced recovery or a reversion, the next point had the older value of each key whose last write was lost. A full run left no mark of the loss.

**Cause:** A run has all current records of a lost interval, and a later run's record always won.

**Fix:** A chunk has one bit for each record that only the reread has found, so that nobody has written it since the previous run. If it differs from the chain's, that one stays as a [lost record](restore-revives-erased-after-loss.md), with the cluster's as its surviving value.
A later hull that repeats the surviving value does not end that, but a write does. 0.7.0 ignores the bits.

A full run remains a copy of the cluster. It now starts from the previous run's cursor and asks for all records, so it learns of the loss, says so, and `list-backups` marks it.

**Cost:** A full run reads the intervals that were erased since the previous run twice.

**Tests:** `test_chain_keeps_the_writes_that_a_reversion_lost`, `test_full_run_after_a_reversion_is_marked`.
