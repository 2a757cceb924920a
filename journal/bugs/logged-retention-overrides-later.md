# logged-retention-overrides-later: A change that only the logs had overrode a later, acknowledged retention

**Found by** an independent model-run test of the fix for `retention-setting-lost-on-full-disks`. No release had it.

**Symptom.** The period was shortened to `7d` on full disks. Directly after a restart, `config set retention 30d` exited with 0. Three seconds
later the period was `7d` again, and 100 records were deleted.

**Cause.** No node had saved the earlier change or its reservation, and no replica had applied its log yet, so the new change got a lower
version. The wait for the groups then took the earlier, higher version as its confirmation.

**Fix.** A logged version counts only once this node knows its setting. The command then sees that another value is in force, and ends as
`outcome_unknown`. A repetition reads the higher version and succeeds. Repeating it automatically was rejected, because a concurrent
command looks the same.

The check for expiring records had the same gap. If a replica reported the logged version while its group had no leader, a shorter period was
compared with the outdated one, passed, and got a higher version. It now needs every range whenever a log has a version that gossip lacks. If
no replica reports that version, the new change outranks it only with a longer period.

**Test.** `RetentionChangeTest.ChangeThatLosesToOneThatOnlyTheLogsHaveIsNotAcknowledged` and `OutdatedSavedPeriodApprovesNoShorterOneThanTheLogsHave`.
