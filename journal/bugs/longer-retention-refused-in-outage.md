# longer-retention-refused-in-outage: While a range was unavailable, a longer retention was refused

**Found by** a model-run review of the fix for `repeated-retention-outranks-logged`. No release had it.

**Symptom.** With one group down, `config set retention 2y` exited with 2, and the other groups went on expiring records under `30d`. The
way around it, `--accept-data-loss`, skipped the check of the available ranges too.

**Cause.** An unavailable group may have logged a longer period that no running node knows, so every period needed every range's answer.

**Fix.** A change that has succeeded is in the log of every range. So one available range whose latest version is the published one proves that no such change is
unknown, and a period that is not shorter then needs only the available ranges' estimates. It keeps the time of the earlier change, so no cutoff jumps in
a range that was not checked. A reservation now holds the value too, since that change may be in force somewhere.

The first attempt used a smaller version instead, which [lost to a concurrent shorter period](paused-retention-outranks-longer.md).

**Cost.** While no range is available, every period but `none` is refused, since no range could apply it. The same period, set again during an outage without the flag, does not
advance a lagging cutoff. A change that ended with status 4, and that a restart on full disks has left only in unavailable groups, can be [overridden by a shorter one](unconfirmed-retention-is-overridden.md). The exit status
[remains 4](retention-unconfirmed-in-outage.md).

**Tests.** `RetentionOutageTest`, `RetentionChangeTest.UnflaggedChangeThatLosesToALoggedOneIsNotAcknowledged`.
