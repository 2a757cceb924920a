# interrupted-retention-outranks-logged: An interrupted `config set retention` overrode a later period that only the logs had

**Found by** an independent model-run test of the fix for [interrupted-retention-overrides-later](interrupted-retention-overrides-later.md).

**Symptom.** `1d --accept-data-loss` hung on a node that was cut off, and its caller died unnoticed. `20d` succeeded on the other nodes, whose disks were full.
They restarted, and the partition healed. The period became 24 h, and all 100 records were deleted.

**Cause.** The command read the logged version and chose a higher one, but compared its period only with the published setting, which the restart had lost.

**Fix.** A node answers with its replicas' logged setting if that is the newer one, so the command finds a longer period that it had missed.

**Test.** `RetentionChangeTest.InterruptedChangeDoesNotOverrideAPeriodThatOnlyTheLogsHave`.
