# yearless-date-erases-history: The time of day of a date without a year was read as its year (fixed)

**Symptom:** `erase-range --route R17 --since "8 Jan 0630" --until "8 Jan 2027 0900"` erased all 31 earlier records of the route. An
import stored such a row under the year 630.

**Cause:** Any third field of two or four digits was the year. A search for the same guess found `0630 Jan 8`, `Jan 8 06` (2006),
`01080630` (the year 108), `270108061500Z` (2701), and a weekday that contradicted its date.

**Fix:** One parser serves bounds, imports and HTTP. It refuses a year that is also a valid `HH` or `HHMM`, unless an unmistakable time of day
follows or the punctuation makes it a year, as in `8-Jan-24`. A compact date needs a year from 1900 to 2199, and a weekday must match.

The first idea was to refuse only years outside 1980 to 2199. That misses the evening: `--since "8 Jan 2000" --until "8 Jan 2100"` would erase a century.
Refusing every such date would refuse `8 Jan 2027`. So this form is accepted only from five years ago to next year. An import
stops at the first other value even with `--skip-invalid`, which would keep exactly the misread rows.

Imports at first accepted 1980 to 2199, since their data may be old. That misread every time from 20:00 to 21:59, so such years now need `--time-format` or `--date-column`.
`8 Jan 0675` and `8 Jan 2430` were years too, because they are no valid times; they are now refused.

**Limit:** `8 Jan 2025` is a date, also if its author meant 20:25. That leaves 7 minutes of the day.

**Tests:** `TimeParsingTest.TimeOfDayIsNotTakenForTheMissingYear` and the three after it, `ScanQueryTest.YearThatMayBeAnEveningTimeMustBeRecent`,
`test_erase_range_refuses_a_doubtful_selection`, and `time_fuzzer`.
