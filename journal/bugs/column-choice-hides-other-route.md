# column-choice-hides-other-route: Unticking a column hid the members of other routes

**Found by** an independent model-run test of 0.7.0 in a browser.

**Symptom.** They were missing from the table, the checkboxes and the CSV. After a reload, an unticked column had no checkbox.

**Cause.** The ticked columns outlived their route, and were requested as a projection, in which `key` and `value` mean something else.

**Fix.** The page requests all columns and selects among them itself, [if it can](dashboard-link-loses-columns.md). Another route or prefix starts with all ticked.

**Cost.** A link with few columns transfers all.

**Tests.** `test_unticked_column_hides_no_other_member`.
