# time-of-day-bound: `--since 06:00` with a future `--until` started today

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** `erase-range --since 06:00 --until "2028-01-09 09:00"` erased a year of records instead of three hours.

**Cause:** An exception that was meant for the word `tomorrow` compared dates, and so applied to every future date.

**Fix:** The exception applies to that word only, and is documented.

**Test:** `ScanQueryTest.TimeOfDayTakesTheDateOfTheOtherBound`.
