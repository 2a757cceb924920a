# bare-year-bound: `erase-range --until 2026` meant 20:26 today

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** The command erased the whole route. `--since` without `--until` also erased `R18/description`, a key with no time.

**Cause:** Any four digits, or `10.12`, counted as a time of day. An open time bound was the end of the route's prefix.

**Fix:** A time of day without a date needs a colon, `am` or `pm`. An open bound covers only keys that continue with a digit, also in
Python's `scan_route`. A key such as `R18/2nd-depot` still lies between two times, as in any key range. Cost: `--since 0600` must be written
`06:00`.

**Test:** `ScanQueryTest.DigitsThatMayBeADateAreNoTimeOfDay` and `OpenTimeBoundExcludesKeysWithoutATime`.
