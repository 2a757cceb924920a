# disk-alert-after-refusals: `RpstoreDiskFillsSoon` stays silent while a slowly filling disk stops all writes

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** Disks that lost 20 kB/s crossed the `disk_full` reserve, and the alert was never pending.

**Cause:** The rule compares its forecast with zero, but nodes refuse writes at the reserve of up to 1 GiB.

**Fix:** The gauge `disk_reserve_bytes` exports the reserve, and the alert compares both the forecast and the current value with it.

**Test:** `test_disk_alert_fires_hours_before_a_slowly_filling_disk_refuses_writes`.
