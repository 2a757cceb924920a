# recovered-group-keeps-old-cutoff: A recovered group briefly refuses old keys although retention is none

**Found by** the final independent model-run history check.

**Symptom.** A forced recovery had [changed `retention` to `none`](recovery-reverts-retention.md). For up to about 1.5 s after `verify` had passed, a recovered group still refused keys below its earlier cutoff
as `invalid_argument`: 15 writes in two recoveries. The cutoff did not advance, and no refused write was stored.

**Cause.** A group logs a setting at a tick of its leader, with a second member's clock. A sole survivor has no second member when the setting arrives, and it serves without waiting for that entry.

**Fix.** The leader proposes a newer `none` directly before the entry that confirms its ranges. That setting deletes nothing, so it needs no second clock.

**Test.** `StaleSurvivorRetentionTest.FirstWriteAfterTheSuspensionIsNotRefusedAsExpired`, which failed on 26 of 31 schedules.
