# survivor-restart-forces-recovery: After a lossless `node remove --dead`, a survivor's process restart started a forced recovery

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Scans failed for 34 s after one of 1 to 23 restarts, and for good if two nodes had ever been removed.

**Cause.** A restarted replica votes before its restart is confirmed. That vote was unverified, so the election [counted as forced](survivor-reboot-revives-erased-keys.md).

**Fix.** The same. None of 40 restarts in the original script then caused an outage.

**Test.** `OldDiskTest.ElectionIsForcedOnlyBeforeTheFirstCommitUnderAFence`.
