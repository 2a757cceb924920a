# refused-increment-converts-plain-backup: A refused increment turned a plain backup into a chain (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** After a refused `backup --incremental`, `restore --from-part` was refused too.

**Cause:** The plain backup's manifest was written before the run had read anything.

**Fix:** It is written just before the run's own. A marker alone makes no chain of a plain backup, so a killed run does not either.

**Test:** `OnlyASuccessfulRunTurnsAPlainBackupIntoAChain`.
