# write-during-retention-check: The check of a shorter retention misses concurrent writes

**Found by** an independent model-run test of the fixes to retention, with a paused node.

**Symptom.** `config set retention 30d` without the flag expired older keys that were acknowledged between its check and its cutoff.

**Cause.** The check runs once. Such a write overlaps the command, and would be refused as expired if it came a moment later.

**Open.** No fix was tried. Every group would have to refuse keys older than the proposed cutoff before the check, and accept them again if it fails.

**Test.** `OldKeysThatAreWrittenDuringTheCheckAreKept` is the expected failure.
