# points-share-one-time: Several points had one time, so only the last could be restored (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** One slow shard completed points 1 to 3 at once. Their time selected point 3, which had a mistaken erasure.

**Cause:** A point's time was the end of its last run, and one run can be the last of several points.

**Fix:** A run ends one microsecond earlier in each point before its last. That follows from its name, so it also separates the points of existing chains, and the time that 0.7.0 reported still selects the same point.

**Rejected:** an option `--point N`. A [concurrent run](overlapping-run-replaces-complete-point.md) gives one number several states, so it would need `--as-of` too.

**Test:** `PointsThatOneRunCompletesHaveDistinctTimes`.
