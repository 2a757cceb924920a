# status-hides-ownerless-ranges: `status` reported a healthy cluster while ranges had no owner

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** After a forced recovery from a survivor that lacked a received handoff, `status` listed no problem, and `verify` found ranges with no owner.

**Cause:** `status` searched for such ranges only if three nodes were silent or gone. This recovery needs two.

**Fix:** It searches whenever the bounds digests do not add up, and warns if the search does not finish. A staged copy
excuses a gap only while its source has that handoff in progress.

Cost: a `status` that meets a handoff lists all buckets, for up to 1 s.

**Test:** `LostGroupTest.StatusReportsARangeThatARecoveredTargetHasLost`.
