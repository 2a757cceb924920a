# repeated-retention-outranks-logged: A repeated `config set retention` deleted records without `--accept-data-loss`

**Found by** an independent model-run test of the fix for `logged-retention-overrides-later`. No release had it.

**Symptom.** The period was lengthened from `20d` to `30d` on full disks, so only the groups' logs had it. All machines rebooted, and two of
three returned. `config set retention 20d` asked to be repeated, and was. When the third returned, 100 records were deleted.

**Cause.** The check for expiring records skipped unavailable ranges if the new period was not shorter than the saved one. No replica had
applied its log, so nothing showed that the saved period was outdated. Each repetition published a higher version, and the second outranked `30d`.

**Fix.** Two earlier fixes added conditions under which the saved period is distrusted, and each left a gap. A third required every range to
answer, which [refused longer periods too](longer-retention-refused-in-outage.md). Now the saved period counts only if an
available range has logged it as its latest.

**Test.** `SettingChangeTest.RepeatedCommandDoesNotOutrankAPeriodThatOnlyUnavailableGroupsHave`.
