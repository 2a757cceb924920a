# retention-unconfirmed-in-outage: `config set retention` exits with 4 while a range is unavailable (partly fixed)

**Found by** a model-run review of the fix for `retention-change-not-applied`.

**Symptom.** In 0.5.0 the command exited with 0 once the available groups had applied the change. Afterwards it waited for its whole timeout
and exited with 4, without saying whether any range had applied it.

**Fix.** It returns 5 s after every available range has logged the change, and says so.

**Why the status stays 4.** Two members of an unavailable group may be stopped, or may run behind a partition, and the command sees the same in both
cases. If they run, they see the same whether or not a command was issued. So they either go on expiring records, which after exit status 0 is the loss
of `retention-change-not-applied`, or stop expiring in every partition, which breaks the bound of 10 s. A lease from a majority of the nodes would
be the second choice, and would also need every leader to poll that majority. An unavailable group may also have logged a higher version
that overrides the change later, as in `logged-retention-overrides-later`.

**Tests.** `RetentionOutageTest.NoneStopsExpiryInTheAvailableRanges`. `ChangeSucceedsOnceTheAvailableRangesHaveAppliedIt` is the expected failure.
