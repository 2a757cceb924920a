# live-view-keeps-cutoff: The live view ignored old times for good once it had dropped rows

**Found by** an independent model-run test of 0.7.0 in a browser.

**Symptom.** After 101,000 followed rows were erased, a late record appeared in neither the rows nor the chart.

**Cause.** The time up to which rows were dropped never fell, and only a reread row refreshed the chart.

**Fix.** Once a tenth of the kept rows is gone, a new copy is read and replaces the old one when it is complete. Any change refreshes the chart.

**Tests.** `test_live_view_reads_dropped_rows_again_after_an_erasure`.
