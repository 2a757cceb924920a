# uppercase-month-is-minutes: `erase-range --until "6M ago"` meant six minutes

**Found by:** an independent model-run test of the command line.

**Symptom:** The command erased the whole route instead of the records older than six months, and exited 0.

**Cause:** Times are converted to lower case before they are parsed.

**Fix:** A relative time with the unit `M` is refused.

**Test:** `ScanQueryTest.UpperCaseMIsNeitherMinutesNorMonths`.
