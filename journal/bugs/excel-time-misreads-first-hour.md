# excel-time-misreads-first-hour: With `--time-format excel`, `23.50` was 23:50 but `00.10` was 02:24 (fixed)

**Found by** a model-run test.

**Symptom.** An import with day numbers and a time column with full stops stored the hour after midnight under wrong times, with exit status 0.

**Cause.** A number below 1 was a fraction of a day, and every other one hours and minutes.

**Fix.** With that format, a number with a decimal separator is a fraction such as `0.25`, or an error that `--skip-invalid` does not skip.

**Test.** `TimeParsingTest.SpreadsheetTimeWithAPointIsAFractionOfADayOrRefused`.
