# stale-download-error: "The download failed" stayed on the dashboard

**Found by:** an independent model-run test of the dashboard in Chromium.

**Symptom:** The message outlived a later success, and could replace the summary of a newer query.

**Cause:** The download's request reported into the query's status line at any time.

**Fix:** The download sends no request any more.

**Test:** `test_download_does_not_depend_on_the_cluster`.
