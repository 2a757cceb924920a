# live-view-shows-partial-result: The live view showed and saved a partial result

**Found by** an independent model-run test of 0.7.0 in a browser.

**Symptom.** With a range unreachable, it showed "4,978 matching records" of 5,344 and offered them as CSV.

**Cause.** It drew the rows after every page of a window.

**Fix.** It draws only what the copy had when a window was complete. Until the first is, the status has the progress or the error, and there are no rows, count or download.

**Cost.** The first rows of a large range appear later.

**Tests.** `test_live_view_shows_nothing_of_an_incomplete_first_window`.
