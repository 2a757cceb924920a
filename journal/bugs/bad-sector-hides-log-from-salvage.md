# bad-sector-hides-log-from-salvage: one unreadable sector made `salvage` drop every group's log

**Found by** an independent model-run test of 0.7.0.

**Symptom.** EIO in an unused sector of a log file left 0 of 1,000 records. EIO on opening one segment file gave no backup of its replica at all.

**Cause.** The log was read file by file, and any error ended it. Only a missing segment counted as damage.

**Fix.** `BadSectorReader`, which the rebuild from parity shares, substitutes zeros for unreadable sectors. The command still exits with 3, since such a sector may belong to the newest batch.
A segment whose inode is damaged counts as missing. A missing permission does not, because the damage runbook would then erase a readable range.

**Tests.** `test_bad_sector_of_a_log_hides_no_other_record` and `test_segment_that_cannot_be_opened_hides_no_other_record`.
