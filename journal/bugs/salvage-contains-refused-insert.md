# salvage-contains-refused-insert: `salvage` stored an insert that the cluster had refused

**Found by** reading the manual and the code of 0.7.0, in a model-run review.

**Symptom.** In an unreadable range, the replay found no record for a refused insert, and stored its value. The runbook restored that instead of an intact copy's record.

**Fix.** An insert of an unreadable key goes into the backup only if the leader had logged that the key was absent, or the copy knows of its erasure. The others go into the separate backup `unverified`.
The runbook's [fallback copies](damage-runbook-erases-newer-writes.md) revive no key whose erasure the newest copy can read.

**Not covered.** An ordinary backup, the runbook's last resort, still has the keys that were erased after it.

**Test.** `ReplayTest.ReportsEveryKeyThatDamageMayHaveChanged` now compares the values in unreadable ranges too.
