# frozen-delta-blocks-writes: a handoff to a slow target refused writes for many seconds

**Found by:** a model-run reading of the handoff code.

**Symptom:** In a simulated test with 100 ms syncs at the target, a range under bulk writes stayed frozen beyond a write's timeout.

**Cause:** The source freezes once the delta stops shrinking, whatever its size, up to 64 MiB. Only each chunk had a timeout.

**Fix:** The source aborts if the delta is not sent 2 s after Freeze. The Spin model already allows an abort at any time before Commit.

**Cost:** Such a range moves only once its writes slow down, or to a faster target.

**Test:** `HandoffTest.SlowTargetWithALargeDeltaHoldsWritesOnlyBriefly`.
