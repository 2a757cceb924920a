# link-changes-its-day: a dashboard link to 06:00-09:00 showed another day after midnight

**Found by:** an independent model-run test of the dashboard in Chromium.

**Symptom:** The link selected the day on which it was opened.

**Cause:** The URL held the times as typed.

**Fix:** After a search the URL holds the resolved times. Cost: a bookmark that always means today must be written by hand, as
`?route=R17&since=06:00`.

**Test:** `test_link_keeps_its_day`.
