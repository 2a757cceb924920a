# repeated-hour-is-ambiguous: the dashboard showed the repeated hour of a clock change twice

**Found by:** an independent model-run test of the dashboard in Chromium.

**Symptom:** 02:00 to 02:45 of 2026-10-25 in Europe/Oslo appeared twice, with nothing to tell them apart.

**Cause:** The page removed every UTC offset.

**Fix:** It keeps them if the rows and bounds have more than one.

**Test:** `test_repeated_hour_keeps_its_offsets`.
