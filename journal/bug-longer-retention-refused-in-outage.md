# longer-retention-refused-in-outage: While a range was unavailable, a longer retention was refused

**Found by** a model-run review of the fix for `repeated-retention-outranks-logged`. No release had it.

**Symptom.** With one group down, `config set retention 2y` exited with 2, and the other groups went on expiring records under `30d`. The
way around it, `--accept-data-loss`, skipped the check of the available ranges too.

**Cause.** An unavailable group may have logged a longer period that no running node knows, so every period needed every range's answer.

**Fix.** The versions order such changes without knowing them. Let the *base* of a change be its version minus its period in seconds. A checked
or flagged change takes a higher base than the one that it read. A period that is not shorter than the published and the reserved one, and that only
the available ranges have checked, keeps the base. An unknown later change has at least that base, so it loses only to a longer period, and a
repetition publishes the same entry. The entry also keeps the time of the earlier change, so no cutoff jumps in a range that was not checked.

A reservation now holds the value too, since the change may be in force somewhere.

**Cost.** The same period, set again during an outage without the flag, does not advance a lagging cutoff. The exit status
[remains 4](bug-retention-unconfirmed-in-outage.md).

**Tests.** `RetentionOutageTest`, `RetentionChangeTest.UnflaggedChangeThatLosesToALoggedOneIsNotAcknowledged`.
