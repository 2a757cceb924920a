# k5-missing-wal-at-upgrade: the first start after an upgrade and a reboot can miss that the newest log file is absent (fixed)

**Found by:** known from the design; shown by an independent model-run test of suspected bugs.

**Symptom:** Three nodes of 0.4.0 rebooted, and started with the new release without their newest log files. Scans lacked 4,976 of 27,000 acknowledged
records.

**Cause:** 0.4.0 has no inventory, and a reboot removes the witness. The three shorter logs then agree.

**Fix:** A directory with groups, but with neither an inventory nor a witness, is refused until the operator passes `--rebuild-inventory` or creates the file of that name.
The flag covers every event loop and needs no disk space. It is not a key of the configuration file, where it would also confirm later damage.

**Failed attempts:** 0.6.0 refused only if the log showed a sign of a successor: a checkpoint ahead of it, a last batch that would not fit again, or a half-full file without a spare.
But if a large batch caused the move to the absent file, the other files are byte for byte those of a node that stopped before that batch. Expecting the spare
earlier refused nothing more, since such a batch also makes the log create the next spare. Those heuristics are deleted.

**Cost:** No directory of 0.4.0 opens unattended after a reboot, nor one whose migration a full disk has delayed. A wrong confirmation still loses the file's writes.

**Tests:** `UpgradeAfterRebootTest.AbsentWalFileThatBeginsWithALargeBatchIsNoticed` and `test_directory_without_inventory_or_witness_needs_a_confirmation`.
