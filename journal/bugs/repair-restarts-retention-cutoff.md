# repair-restarts-retention-cutoff: A recreated range kept and accepted expired records

**Found by** an independent model-run test of the recovery runbook.

**Symptom.** After `repair`, a restore stored 100 expired records and scans returned them. The cutoff lagged by the age of the setting, and `status` reported no problem.

**Cause.** `repair` gave the range to a group without buckets, which logs no cutoff. It started at the time of the setting's change.

**Fix.** `repair` uses only groups that own a bucket, and so have a current cutoff. If there is none, no range is available, so [the period is suspended](recovery-reverts-retention.md).
Setting it again makes the cutoff jump. Sending a cutoff with the adoption would have needed a new log field, and has no source in that case.

**Test.** `LostRangeRetentionTest`.
