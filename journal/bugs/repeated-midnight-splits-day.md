# repeated-midnight-splits-day: `--interval` miscounted where a clock change repeats the start of an interval (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** In Atlantic/Azores, 2026-10-25 had two rows. With `45m` in Europe/Berlin, a record was counted under an interval that had ended.

**Cause.** The grid floored the local time, and took the later occurrence of a repeated start, whatever lay between.

**Fix.** An interval is a run of instants. One of a day or more starts when the clock first reaches its start. A shorter one starts whenever the clock shows a multiple of the length, or jumps across one.

**Test.** `IntervalGridTest`, which checks that property around every kind of clock change in the zone database.
