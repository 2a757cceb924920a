# resumed-restore-hides-skipped: a resumed restore exited 0, and no run reported the records that it had not stored

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** 137 conflicts and 211 expired records in the parts before an outage were never mentioned.

**Cause:** The error of a part discarded the counts of the earlier parts, and the advised `--from-part` skipped them.

**Fix:** A failed run prints its counts. It advises the lowest part that is unfinished, has a conflict, or has an expired record that the
`retention` setting does not explain, so the final run's exit status is right. A resumed run no longer claims that every record of the
backup has expired. Cost: a resume repeats more parts, and all from the first expired record on if the setting cannot be read during the
outage.

**Test:** `test_resumed_restore_reports_an_earlier_conflict` and `RestoreTest`.
