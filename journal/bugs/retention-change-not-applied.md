# retention-change-not-applied: `config set retention` succeeded although no group had applied it

**Found by** an independent model-run test of import, backup, retention and upgrade.

**Symptom.** `config set retention none` exited with 0 on a node that was cut off, and the other two deleted 1,000 records.
With `--timeout 3s` it also succeeded in a healthy cluster before any group had the change.

**Cause.** A group without a visible quorum counted as done, and the command succeeded at its deadline. Any other setting was
acknowledged from one node's memory.

**Fix.** A node without a majority changes nothing ([the protocol](delayed-retention-deletes.md)). Success needs the version in
the log of the owner of every key. Otherwise the command ends as `outcome_unknown` and names the groups. That also holds for a group
whose members are merely stopped: two of them can return behind a partition with the old period.

**Cost.** While a range is unavailable, the command [exits with 4](retention-unconfirmed-in-outage.md), although the other ranges follow it.

**Tests.** `RetentionChangeTest.NodeThatIsCutOffChangesNoSetting` and `ShortTimeoutDoesNotSkipTheWaitForTheGroups`.
`ShorterPeriodNeedsConfirmationWhileAGroupIsUnavailable` expected success with a group down, and now expects `outcome_unknown`.
