# latency-table-stops: the dashboard's latency table stopped after a restart of its node

**Found by:** an independent model-run test of the dashboard in Chromium.

**Symptom:** It stayed at "unknown" until a reload.

**Cause:** The reset counters gave negative differences, and the resulting exception ended the refresh loop.

**Fix:** A counter that has decreased counts from zero, and no exception ends a refresh loop.

**Test:** `test_latency_table_survives_a_restart`.
