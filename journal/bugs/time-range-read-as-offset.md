# time-range-read-as-offset: `--since 06:00-09:00` selected everything from 15:00 UTC on (fixed)

**Symptom:** `erase-range --route R17 --since 06:00-09:00` selected the rest of the route, and none of the three hours that were meant.

**Cause:** The text is also a time of day with the UTC offset -09:00.

**Fix:** A bound refuses a negative offset unless seconds, a `T` after the date or a name such as `UTC` show that it is one. Times in RFC 3339 have seconds. Refusing
only an offset that is later than the time was rejected: `22:00-06:00` is a night, and a script would fail only at some hours.

**Tests:** `ScanQueryTest.TwoTimesOfDayAreNoTimeWithAnOffset` and `test_erase_range_refuses_a_doubtful_selection`.
