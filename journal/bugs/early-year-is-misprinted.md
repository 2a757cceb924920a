# early-year-is-misprinted: A time before the year 1000 was printed in a form that did not parse

**Found by** a model-run reading of the code, and then reproduced in Chromium.

**Symptom.** The dashboard's link to such a range failed. The `time` column had the same form.

**Cause.** The year had no leading zeros. A local mean time also lost the seconds of its offset, so the text denoted another instant.

**Fix.** The year has four digits, and the time is printed for the offset in whole minutes.

**Tests.** `test_link_keeps_a_year_below_1000`, `TimeParsingTest.FormattedTimeOfAnEarlyYearParsesToTheSameInstant`.
