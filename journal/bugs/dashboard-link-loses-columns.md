# dashboard-link-loses-columns: A link with ticked columns showed empty cells, or failed

**Found by** a model-run test of the fix.

**Symptom.** A 300th member was empty, and a few columns of large records exceeded 32 MiB. No release had this.

**Cause.** Since the [fix of the column choice](column-choice-hides-other-route.md), the page requested only `all`.

**Fix.** If that is too large or lacks a ticked column, the page requests the ticked ones.

**Tests.** `test_link_shows_columns_that_all_lacks_or_exceeds`.
