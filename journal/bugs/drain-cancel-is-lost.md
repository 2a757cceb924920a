# drain-cancel-is-lost: `node drain --cancel` exited with 0, but the node stayed draining

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** A cancellation through a seed that had not yet heard of the drain had no effect.

**Cause:** That seed published nothing, because its own entry already said active. A plain counter would also have tied with the drain.

**Fix:** A mode is always published, with a hybrid clock. Clocks can be wrong, so the command also sends it to every node that answered, merges their entries, and
publishes again if one is newer. It replies once two hosts have saved the mode.

**Test:** `NodeCommandsTest.CancellationSupersedesADrainThatItsSeedHasMissed` and `CutOffSeedDoesNotAcknowledgeACancellation`.
