# ctime-date-gets-false-error: `import` took the hour of `Fri Jan  8 06:00:00 2027` for its year (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** It refused the time, and proposed options that failed too.

**Cause.** The third number of a date was its year, even before a colon.

**Fix.** The form of `ctime`, `date` and `git log` is accepted. A number before a colon is never a year, so syslog's `Jan 8 06:30:00` gets an error that says so.

**Test.** `TimeParsingTest.SpellingsOfOneInstantAgree`, `TimeParsingTest.HourIsNeverTakenForTheYear`.
