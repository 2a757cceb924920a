# k13-compact-hour: the error for the time `2027010806` advised an option that files it under 2034

**Found by:** an independent model-run test of the known bugs.

**Symptom:** The message offered only `--time-format unix`.

**Cause:** Ten digits had no calendar reading.

**Fix:** The error names both readings, and how to write the calendar one.

**Test:** `TimeParsingTest.ErrorForACompactHourNamesBothReadings`.
