# The dashboard's live view, column widths and refreshes

**Problem.** A board must show late, changed and erased records under the user's filters and columns. `/v1/changes` returns raw records and has neither.

| Option | Verdict |
|---|---|
| Repeat the query every second | Correct, but 7.7 MB a second for each board of 50,000 rows |
| Evaluate filters and split columns in JavaScript | A second implementation of the comparison and naming rules, which could disagree with a search |
| **Take the outdated times from a window, and reread only those through `/v1/records`** | Chosen. An idle poll is one request, and a change costs one more |

A reread may be newer than its window, but the next window marks the same times again, so the copy converges. The cursor advances only after the rereads.
Rows are addressed by time, not by key, because a table has no raw key. The cost is that the first window is transferred twice, once raw and once as rows; a cursor that starts at the present would avoid it.
`test_live_view_equals_a_scan_after_random_writes` compares the copy with a model.

**Column widths** were estimated from character counts, which cut text in fallback fonts. No table of widths fits every font, so the browser now lays out the visible rows, and a column only grows.
A cell counts as cut when its measured text overflows, and then opens in a dialog.

**Refreshes** replaced every row each 2 s, which ended a selection before it could be copied. Elements are now reused by key, and the other rows move around a selected one. To freeze a selected table was rejected: it would hide a node that went down.
