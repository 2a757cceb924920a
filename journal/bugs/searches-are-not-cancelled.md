# searches-are-not-cancelled: abandoned dashboard searches delayed later requests

**Found by:** an independent model-run test of the dashboard in Chromium.

**Symptom:** In an outage, repeated searches delayed a good one by up to 14 s and turned the health to "Unknown".

**Cause:** Each kept one of the browser's six connections to the node until its timeout.

**Fix:** A new search aborts the previous one.

**Test:** `test_new_search_cancels_the_previous_one`.
