# damaged-state-file-sets-no-metric: A damaged `membership` or `init_ballot` file raised no alert

**Found by** a model's review of the places that detect damage.

**Symptom.** The node logged a warning and recovered the content from its peers. `RpstoreCorruption` did not fire.

**Cause.** Only the replication layer had the two metrics.

**Fix.** `StateFile` shares them through `CorruptionMetrics`.

**Test.** `DamagedStateFileTest.DamageSetsTheCorruptionMetrics`.
