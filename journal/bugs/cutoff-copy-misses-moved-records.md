# cutoff-copy-misses-moved-records: records that moved during a retention change expired without a copy

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A wrong period reached some nodes late while buckets moved. Up to 1,501 of 60,000 expired records were in no `cutoff` copy.

**Cause.** A target that had jumped and retained its copy accepted chunks from a source that had not. The source then deleted the range before its own jump.

**Fix.** Every chunk carries the source's cutoff, and the target answers with an error if its own has jumped beyond that. The source aborts, jumps, retains its copy and repeats the handoff.
The target stages the chunk before it refuses it, so the replicated state is that of 0.7.0 and the fix needs no cluster version. A source that only lags behind the periodic steps, as after downtime, is accepted.

**Cost.** Such handoffs wait until the source has the setting. A source leader of 0.7.0 sends its cutoff only in the first chunk.

**Test.** `RetentionTest.TargetWhoseCutoffHasJumpedRefusesASourceWithoutACutoffCopy`.
