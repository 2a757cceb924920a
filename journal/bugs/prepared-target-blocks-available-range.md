# prepared-target-blocks-available-range: The survivor of a handoff's target refused writes that the source could serve

**Found by** a model-run test.

**Symptom.** A target lost its quorum after its last chunk, and the source aborted the handoff. Puts through the target's survivor failed with "no reachable leader" for as long as that outage lasted.

**Cause.** A node took a group that had the key prepared for its owner. Without a quorum, that group could not log the abort.

**Fix.** A prepared group counts only while the replica knows a leader. Otherwise the request takes the ordinary route.

**Test.** `MovedRangeWriteTest.SurvivorOfAPreparedTargetForwardsToTheSource`.
