# write-during-retention-check: The check of a shorter retention missed concurrent writes

**Found by** an independent model-run test of the fixes to retention, with a paused node.

**Symptom.** `config set retention 30d` without the flag expired older keys that were acknowledged between its check and its cutoff.

**Cause.** The check ran once, outside the groups' logs, and nothing refused old keys until the cutoff was logged.

**Fix.** The setting carries the checked cutoff, and each group [repeats the check in its log order](../../docs/internals/buckets.md#retention). A group that finds a record
suspends expiry, and the command exits with 4. Handoffs needed two rules, since a target's cutoff also hides staged records: a suspended group
starts none, and a checked group refuses every chunk of a source with an older setting.

Rejected on paper:

- Refusing old keys before the check: an interrupted command leaves them refused, although no period expires them.
- Letting the group publish its earlier period again: two groups may publish different periods with one version, and a leader that is cut off could override a later change.

**Cost.** A shorter period takes two log entries and a second count in each group. A suspended group uses more disk and gives up no range until the operator
acts. A checkpoint field, a log command and a third line in the setting are new.

**Tests.** `WriteDuringRetentionCheckTest`; `RetentionGuardTest`, which lost records on 304 of 320 seeds without the fix and on none with it; `RetentionTest.CheckedPeriodSuspendsExpiryUntilOlderRecordsAreErased` and the four tests that follow it.
