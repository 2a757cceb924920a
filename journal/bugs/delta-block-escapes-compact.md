# delta-block-escapes-compact: A handoff could carry an erased value past `compact` (fixed)

**Found by** a model's reading of the code. A test in the simulated runtime confirms that the values were sent. The whole sequence below was not reproduced on real processes.

**Symptom.** A load sends blocks that span two buckets while one of them is in a handoff. A record of the other is erased, and `compact` runs for its range. The target finishes its purge, and then
receives the delta, which has the erased value. `compact` succeeds, with the value in the target's log and possibly in a segment.

**Cause.** The delta had the whole block mutation, and the target only clipped it. A purge waits for the incoming handoffs that overlap its range, and starts again when a snapshot chunk has a block of that range. Nothing examined a delta.

**Fix.** The source clips the mutation: blocks inside the range stay blocks, and one that crosses a bound is sent as its records inside the range. That also makes the delta smaller.
Restarting the purge for such a delta would have worked too, but repeats all its work.

**Test.** `BlockWriteTest.HandoffDeltaHasNoValueFromOutsideItsRange`, which found all 500 foreign values in the delta before.
