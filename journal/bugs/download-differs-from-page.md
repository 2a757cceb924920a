# download-differs-from-page: the dashboard's download had other rows than the page

**Found by:** an independent model-run test of the dashboard in Chromium.

**Symptom:** A window that still received records showed 53,552 rows, and its CSV file had 54,538.

**Cause:** The download was a second request.

**Fix:** The page formats the rows that it holds. Cost: the CSV rules exist in JavaScript too, and the test compares the two on random
cells.

**Test:** `test_download_has_the_rows_shown_in_the_export_format`.
