# unconfirmed-retention-is-overridden: After a restart on full disks, a shorter period passed for a longer one

**Found by** a model's review of [longer-retention-refused-in-outage](longer-retention-refused-in-outage.md), and reproduced in the simulator.

**Symptom.** With full disks and range B down, `retention` goes from `30d` to `400d`. The command exits with 4, and range A accepts a record that is 300 days old.
All nodes restart, now without those of A. `retention 250d` needs no flag, exits with 4, and is repeated. When A returns, it deletes the record.

**Cause.** The restart lost the saved setting and its reservation, so only the log of A has `400d`. `250d` is longer than every period that a running node knows.
A change adds its period to the version, so one such command loses to `400d`, but two outrank it. A change that succeeded is in every log, and is not affected.

**Fix.** The one of [write-during-retention-check](write-during-retention-check.md). `250d` still outranks `400d`, but A compares it with its own log, finds the
record and suspends expiry. That protects the records in any order of versions, where the earlier fixes each corrected one order.

**Cost.** A range that missed a shorter period with `--accept-data-loss`, and then receives only a later one without it, also suspends expiry until the flag is repeated.

These were rejected:

| Idea | Objection |
|---|---|
| Add only the difference of the periods to the version | It was tried, and caused [paused-retention-outranks-longer](paused-retention-outranks-longer.md) |
| Refuse a longer period in an outage | That is longer-retention-refused-in-outage, which needs only an outage |
| Refuse the first change if disks are full and a range is down | The outage may begin after the check |
| Mark a change that skipped a range. A group that has logged a longer period publishes its own again, above the marked version | Two groups may publish different periods with one version |

**Test.** `AlternatingOutageTest.UnflaggedPeriodsDoNotOverrideAnUnconfirmedOneThatFullDisksLost`.
