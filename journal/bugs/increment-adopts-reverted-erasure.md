# increment-adopts-reverted-erasure: After a reversion, a restore stored a key whose erasure the chain had (fixed)

**Found by:** a model-run test.

**Symptom:** A key was erased and backed up so, and a reversion brought it back. `restore` stored it and exited with 0.

**Cause:** A [surviving record](increment-adopts-recovered-older-values.md) counted as such only if the chain had another value.

**Fix:** It also does if the lineage has an erased record of that key. `restore` withholds and counts it, and stores it only with `--lost-records skip`.

**Rejected:** doing so for every unchanged key that the chain lacks. After a reversion to a copy without a clock, new records have no commit time and look unchanged, so `--lost-records restore` would omit them.
A returned key that no run of the lineage ever had is therefore restored as the cluster has it.

**Test:** `test_chain_keeps_an_erasure_that_a_reversion_lost`.
