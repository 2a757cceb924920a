# write-during-retention-check: The manual did not say that a retention check misses concurrent writes

**Found by** an independent model-run test of the fixes to retention, with a paused node.

**Symptom.** `config set retention 30d` without the flag expired older keys that were acknowledged between its check and its cutoff.

**Cause.** The check runs once. Such a write overlaps the command, and would be refused as expired if it came a moment later.

**Outcome.** The program is unchanged, and the manual states the limit. Closing it would need every group to refuse old keys before the check. There is no test.
