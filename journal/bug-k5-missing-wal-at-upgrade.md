# k5-missing-wal-at-upgrade: the first start after an upgrade and a reboot can miss that the newest log file is absent (partly fixed)

**Found by:** known from the design; shown by an independent model-run test of suspected bugs.

**Symptom:** Three nodes of 0.4.0 rebooted, and started with the new release without their newest log files. Scans lacked 4,976 of 27,000 acknowledged
records.

**Cause:** 0.4.0 has no inventory, and a reboot removes the witness. The three shorter logs then agree.

**Fix:** Such a start now refuses if the log shows a sign of a successor: a checkpoint is ahead of it, its last batch would not fit into the file
again, or a file that is over half full has no spare. One refusing node keeps the group from a quorum. An intact directory can show a sign too;
`rebuild-inventory` then confirms it.

**Remainder:** If a large batch caused the move to the absent file, the other files are byte for byte those of a node that stopped before that batch.
Only refusing every such start would cover it, and then no directory of 0.4.0 would open unattended after a reboot. A start with `rebuild-inventory`
trusts the operator.

The same holds for each start after a reboot while a full disk delays the migration, since the inventory is not stored yet. Refusing those starts was the outage
[pending-migration-blocks-reboot](bug-pending-migration-blocks-reboot.md). Naming the newest file in `identity` would change its size, so its overwrite would no longer be atomic.

**Failed attempt:** Expecting the spare from a quarter of the file on, where the log creates it, refused nothing more. A batch large enough to cause the
move also makes the log create the next spare, which then takes the place of the absent file.

**Cost:** After a reboot that interrupted a bulk load, an upgrade from 0.4.0 may ask for the confirmation although nothing is missing.

**Test:** `UpgradeAfterRebootTest.LogThatEndsInAFullFileIsRefused`. `AbsentWalFileThatBeginsWithALargeBatchIsNoticed` is the expected failure.
