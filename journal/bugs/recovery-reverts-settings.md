# recovery-reverts-settings: the suspension of `retention` reached the survivor only by gossip (partly fixed)

**Found by** reading the manual and the code of 0.7.0, in a model-run review.

**Symptom.** With delayed gossip, a forced recovery could start under the outdated period that it had [suspended](recovery-reverts-retention.md).

**Fix.** The command sends the setting to each node before the removal, and the recovered group [logs it](recovered-group-keeps-old-cutoff.md) before it serves.

**No fix.** A change of another setting that only the lost nodes had leaves no trace on the survivors. None of those settings erases records, and the runbook checks them.

**Test.** `StaleSurvivorRetentionTest.SuspensionReachesTheSurvivorWithoutGossip`.
