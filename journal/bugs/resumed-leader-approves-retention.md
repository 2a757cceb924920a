# resumed-leader-approves-retention: A shorter retention deleted records without `--accept-data-loss`

**Found by** a run of `OutdatedSavedPeriodApprovesNoShorterOneThanTheLogsHave` on other schedules.

**Symptom.** A leader was paused, its successor accepted a record that was two days old, and the other two replicas crashed. Right after the leader
resumed, `config set retention 1d` passed its check. The record was deleted when the replicas returned.

**Cause.** A leader reports a quorum until its election timeout. The check took such a group for available, and counted the records of a stale state.

**Fix.** A leader reports its estimate only if it still leads in the same term after a read barrier. The barrier follows the estimate, so that the estimate
and the reported buckets are of the same moment. Only such a leader can show that a period is a longer one.

**Cost.** One round trip for each group, or up to a second for each survey if a leader has lost its quorum.

**Test.** `SettingChangeTest.ResumedLeaderApprovesNoPeriodThatExpiresRecordsOfItsSuccessor`.
