# erase-routes-outside-bounds: `erase-range` failed if a listed route lay outside `--from` and `--to` (fixed)

**Symptom:** `erase-range --route A --route B --from B/` failed with `from is after to`, although `scan` and `--dry-run` accept those options.

**Cause:** The route's range was intersected with the bounds, and the empty result was erased like any other.

**Fix:** Such a route is skipped. Bounds that are themselves in the wrong order are still an error.

**Test:** `test_erase_range_skips_listed_routes_outside_its_key_bounds`.
