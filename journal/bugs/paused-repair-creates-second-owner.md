# paused-repair-creates-second-owner: a paused `repair` resumed and created a second owner

**Found by:** an independent model-run test of losses suspected in a design review.

**Symptom:** The change that it had planned arrived after another `repair` had recreated the range and the range had moved on. Scans missed records.

**Cause:** The target checked only that it did not store the range itself.

**Fix:** Before its last listing, `repair` obtains a random id from every leader, which commits an entry first. A leader logs a creation, deletion, decision or abandonment only with the id that it issued
last. So a later `repair` either lists an earlier one's change or has invalidated it. A new leader, and a request for claims by a recovering group, invalidate it too. The check precedes the log, so old entries replay as before.
Handoff requests of dead nodes are refused. Before each change, `repair` also checks that its caller still waits, and starts over after a pause of 10 s, in which missing disks may have been restored.

Two simpler designs fail. Comparing the target's handoff cursor misses a later `repair` that chose another target. An id that `repair` draws itself becomes valid again when a delayed copy of its registration arrives.

Cost: one log entry per group and round, of a kind that 0.5.0 cannot read.

**Test:** `LostGroupTest.DelayedChangeOfAnEarlierRepairIsRefused` and `PausedRepairSparesDisksThatWereRestoredMeanwhile`.
