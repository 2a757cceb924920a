# damage-runbook-drops-unverified-inserts: the damage runbook left acknowledged inserts in `unverified`

**Found by** a model-run test.

**Symptom.** Up to 7 of 90,000 acknowledged inserts were missing after the runbook. The fault came with the fix of [salvage-contains-refused-insert](salvage-contains-refused-insert.md), and was not released.

**Cause.** The leader also omits its "absent" flag for a false positive among its unapplied keys, so most unflagged inserts were accepted. No runbook restored `unverified`.

**Fix.** An insert is unverified only if the damaged table's Bloom filter matches its key. `restore` names the directory, and the runbooks restore it last, when any older value has already won.

**Test.** `test_runbook_restores_the_inserts_that_the_log_has`.
