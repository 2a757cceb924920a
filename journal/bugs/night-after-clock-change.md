# night-after-clock-change: a night from 22:00 to 02:00 was refused on the day of a clock change

**Found by:** an independent model-run test of the clients and the HTTP API.

**Symptom:** `--since "2026-03-29 22:00" --until 02:00` in Europe/Oslo failed with "skipped by a clock change", although the bound is on 30
March.

**Cause:** The search for the next 02:00 returned the error of the anchor's own date, whose 02:00 lies before the anchor.

**Fix:** A date with a skipped or repeated time is passed over if the time lies on the wrong side of the anchor under both UTC offsets.
Comparing wall-clock readings would not do: from the first 02:30 of an October night, the second 02:10 is later, and passing over it would
widen the range by a day.

**Test:** `ScanQueryTest.ClockChangeMattersOnlyOnTheChosenDate`.
