# hung-syncs-look-healthy: with two hung disks, `status`, the alerts and `safe-to-stop` reported health

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** Every put ended as `outcome_unknown`, and `safe-to-stop` approved the only node with a working disk.

**Cause:** Members on hung disks answer heartbeats, so the group kept its leader. They also counted as caught up, since nothing was committed.

**Fix:** A leader that commits none of its pending entries for 5 s reports that it has no quorum, which reaches `status`, `/readyz` and the alert.
An idle group has no such entry, so `safe-to-stop` also has each remaining member sync a file.

Cost: `safe-to-stop` refuses while such a member cannot write within 3 s, also if its disk is completely full.

**Test:** `StatusSummaryTest.TwoHungDisksAreAnOutageAndMakeStoppingUnsafe`.
