# retention-setting-lost-on-full-disks: A retention that was set on full disks reverted at the restart

**Found by** an independent model-run test of suspected bugs.

**Symptom.** `retention 30d` was acknowledged on three full disks. After a restart the period was `2m` again, and 1,000 records were
deleted. If the groups had logged the newer version, nothing expired any more instead.

**Cause.** Only the file `membership` held the period, and a failed save was a warning. A group logged the version without the value.

**Fix.** A group logs the setting itself with its cutoff, and its leader publishes it again if gossip has an older version. The command
waits for those log entries, so `retention` is as durable as a write and needs no space beyond the preallocated log. Shortening it
therefore stays possible on full disks. Any other setting ends as `outcome_unknown` unless a majority has saved it.

Requiring the saved file for `retention` too was rejected, because a shorter period is a remedy for full disks.

**Cost.** Two optional fields in a retention entry and in a checkpoint. A version that 0.5.0 logged has no value to restore.

**Test.** `RetentionChangeTest.PeriodThatIsSetOnFullDisksSurvivesARestart`.
