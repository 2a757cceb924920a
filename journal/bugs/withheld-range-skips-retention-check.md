# withheld-range-skips-retention-check: A retention deleted the records of a withheld range without `--accept-data-loss`

**Found by** a model-run reading of the code, and then reproduced in the simulator.

**Symptom.** A recovered group still withheld its range, and its disks failed some reads. `config set retention 1d` passed without the flag,
although the range held a record that was two days old.

**Cause.** A group without served buckets counted as having answered, even if its estimate had failed.

**Fix.** Every available group must give an estimate, unless those that did own all keys. A withheld range also counts as one that has not logged the
change, so the command exits with 4.

**Test.** `ForcedRecoveryTest.RetentionCheckNeedsTheEstimateOfAWithheldRange`.
