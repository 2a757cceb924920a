# merge-undoes-uncommitted-base-writes: `restore --base` undid writes that only the base had logged

**Found by** a model-run test.

**Symptom.** The survivor was a former leader with three uncommitted writes, which the dead side's later term had discarded. The merge took their absence for changes, and erased, reverted and revived the keys.

**Cause.** It compared only the two positions, and assumed that the base is an ancestor of the copy.

**Fix.** A salvaged backup has its term history, and the keys of the entries that it did not know to be committed. A key that the base wrote in an entry which the copy's history lacks is a conflict, and keeps its live state.

**Not covered.** Such a key is also printed if the copy never changed it. A base that 0.7.0 salvaged lists no entries; salvage it again.

**Test.** `DivergedBaseTest`.
