# newest-first-sorts-by-key: "Newest first" gave the last keys of several routes

**Found by:** an independent model-run test of the dashboard in Chromium.

**Symptom:** With a prefix of several routes, the first rows were those of the last route.

**Cause:** A reverse scan is in time order only within one route.

**Fix:** The page sorts such a result by time. With a limit it asks for a route, because the newest records could be anywhere in the range.

**Test:** `test_newest_first_orders_several_routes_by_time`.
