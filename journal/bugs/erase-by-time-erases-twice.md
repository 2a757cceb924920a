# erase-by-time-erases-twice: `erase-range` by time erased a record that was inserted after its key's erasure

**Found by** an independent model-run test of the fix for [untimed-keys-in-time-queries](untimed-keys-in-time-queries.md). No release had it.

**Symptom.** The command lost its replies for over 5 s, while another client refilled the erased keys. It erased them again and exited with 0.

**Cause.** `BulkWriter` repeats a mutation of unknown outcome under a new sequence number, which no group deduplicates.

**Fix.** It repeats only erasures that were certainly refused.

**Cost.** Such a fault ends the command with exit status 4, as it does a range erasure.

**Test.** `BulkWriterTest.UnansweredErasureIsNotRepeated`.
