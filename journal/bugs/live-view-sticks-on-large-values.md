# live-view-sticks-on-large-values: The live view stayed at "the result exceeds 32MiB"

**Found by** an independent model-run test of 0.7.0 in a browser.

**Symptom.** With 400 values of 100 KB, a late and a new record stopped it for good.

**Cause.** A reread was bounded by rows, not bytes.

**Fix.** A reread that is too large is read in pages, whose limit falls until they fit.

**Tests.** `test_live_view_reads_rows_beyond_the_size_of_one_result`.
