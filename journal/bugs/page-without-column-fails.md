# page-without-column-fails: Paging with `columns` stopped at a page that lacked one (fixed)

**Symptom:** With `columns=time,note`, following `next` ended in status 400 at the first page in which no record had a `note`.

**Cause:** Each page was checked for misspelled columns as if it were the whole result.

**Fix:** `next` has `continued=true`, which omits that check. A node of 0.6.0 refuses the parameter. Before, it answered without `next`, which looks like the last page.

**Later:** HTTP dropped the check on every page, and returns such a column as nulls ([typed-columns](../typed-columns.md)).

**Test:** `test_later_page_may_lack_a_selected_column`.
