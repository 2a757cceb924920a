# loaded-run-infers-whole-table: an estimate guarded an assertion that would stop all replicas

**Found by** reading the manual and the code of 0.7.0, in a model-run review.

**Cause.** `LoadedRun` took a table for unclipped if its estimated size was unchanged, and `ConcatenateBlockTables` asserts the exact condition while an entry is applied. No input is known for which the two differ.

**Fix.** It tests the asserted condition itself. The block load tests cover both outcomes.
