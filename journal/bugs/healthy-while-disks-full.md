# healthy-while-disks-full: `status` and the dashboard showed no problem while full disks refused writes

**Found by:** an independent model-run test of the dashboard.

**Symptom:** Inserts ended as `disk_full` under "No problems found".

**Cause:** Node reports did not carry disk pressure or damage.

**Fix:** `status` has the problems `disk_full` and `replicas_damaged`, which name the nodes. A damaged replica also no longer counts as healthy for `safe-to-stop`.

**Test:** `StatusSummaryTest.FullDisksAreCritical` and `DamagedReplicaIsReportedAndMakesStoppingUnsafe`.
