# recovered-group-keeps-old-cutoff: A recovered group briefly refuses old keys although retention is none (open)

**Found by** the final independent model-run history check.

**Symptom.** A forced recovery had [changed `retention` to `none`](recovery-reverts-retention.md). For up to about 1.5 s after `verify` had passed, a recovered group still refused keys below its earlier cutoff
as `invalid_argument`: 15 writes in two recoveries. The cutoff did not advance, and no refused write was stored.

**Cause.** A group logs a setting at a tick of its leader, with a second member's clock. A sole survivor has no second member when the setting arrives, and it serves without waiting for that entry.

**Open.** No fix was tried, since it would have changed recovery after the final audit. The group could log the setting before it confirms its ranges.
The runbook's `config set retention` returns only once every range has logged the period, so its later steps are not affected.

**Test.** Expected failure: `StaleSurvivorRetentionTest.FirstWriteAfterTheSuspensionIsNotRefusedAsExpired`, on 26 of 31 schedules.
