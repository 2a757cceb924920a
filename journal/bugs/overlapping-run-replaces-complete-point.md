# overlapping-run-replaces-complete-point: A concurrent run withdrew a point that had been reported complete (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** `restore --as-of` the reported time of point 2 took point 1, once a second run of the same point had ended. Nothing restored the first run.

**Cause:** The catalog kept only the final run of each point and shard.

**Fix:** It adds the runs in the order of their ends, and keeps every complete state with the time at which it was replaced. `--as-of` selects the state of that time, and `list-backups` lists each.
A run takes its end time just before its manifest, instead of before its last parts.

**Remainder:** If the newer run has taken its end time but not yet written its manifest when the older one reports, the reported time later selects the newer run. That run also has nothing from after that time.

**Tests:** `ConcurrentRunLeavesAReportedPointSelectable`, and `EveryPointMatchesTheModelThroughKilledAndConcurrentRuns`, which now selects every reported point again.
