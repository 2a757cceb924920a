# lost-interval-hides-erasure: A backup chain missed an erasure that followed a repair (fixed)

**Found by** a model-run test of backup chains.

**Symptom.** After a forced recovery or a `repair`, a key of an affected range is erased before the next incremental backup. A restore of that point, and of later ones, brings the key back.

**Cause.** `WindowState::TakeRemovals` reports a key that is both lost and erased only as lost, and a chain keeps its older records in lost intervals.

**Rejected:** letting the erasure win. A listed erasure may precede the loss and be a hull of several, so it can cover records that were live until they were lost. The chain's newest point would then drop their last copy.

**Fix.** The replica has both times, and cuts each loss down to the keys that no later erasure covers (`SubtractLaterErasures`). The protocol and the client are unchanged.
A hull is not subtracted: see [joined-erasures-drop-lost-records](joined-erasures-drop-lost-records.md).

**Limits.** An erasure between the last run and the loss is still undone, and the restore says so.

**Tests.** `test_erasure_after_a_repair_reaches_the_chain`, `RemovalListTest.OnlyLaterErasuresAreSubtractedFromALoss`.
