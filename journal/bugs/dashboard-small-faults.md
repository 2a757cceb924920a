# dashboard-small-faults: Small faults of the dashboard

**Found by** an independent model-run test of 0.7.0 in a browser.

**Symptom.** A mistyped column read as "0 matching records". Live and chart errors were raw diagnostics. The heat map drew ranges as available whose nodes had no lease.
The list of unavailable ranges showed 3 of 19, a size overflowed its card, times were cut on a phone, and the chart's last label read as the range's end.

**Cause.** Each had its own, in the page's scripts and styles.

**Fix.** An empty result names a condition's column that the first 100 records lack. One function words all errors. The heat map hatches a group none of whose nodes serves.
The list is taller and has its count, figures wrap, the time fields take a phone's width, and the label names the last bar.

**Tests.** `test_total_of_a_limited_result_uses_the_time_zone`, `test_heat_map_marks_groups_whose_nodes_have_no_lease`. The styles have none.
