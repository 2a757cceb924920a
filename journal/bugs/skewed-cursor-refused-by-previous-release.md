# skewed-cursor-refused-by-previous-release: 0.7.0 refused the cursor of a reader whose clock was behind (fixed)

**Found by** a model-run test of [the fix for lost fast clocks](changes-miss-after-recovery-or-revert.md). No release had this.

**Symptom.** With the reader's clock 60 s behind, a node or command line of 0.7.0 refused its next cursor as damaged, during an upgrade or after a rollback.

**Cause.** The reader's time was a new field, whatever the cluster version.

**Fix.** Between windows it takes the place of the lowest clock, which is unused there. 0.7.0 then keeps the cursor's time for one more window. A cursor inside a window that needs the earlier removals lowers its own time instead.

**Cost.** The rest of such a resumed window repeats records too.

**Test.** `ChangeCursorTest.ReaderTimeNeedsNoFurtherField`.
