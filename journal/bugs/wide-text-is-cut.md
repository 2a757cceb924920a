# wide-text-is-cut: the dashboard cut or collapsed cells without a sign

**Found by:** an independent model-run test of the dashboard in Chromium.

**Symptom:** Two different Japanese values both appeared as the same two letters. Runs of spaces and line breaks collapsed, and a cut at
2,000 characters was not marked.

**Cause:** Column widths counted every character as one digit, and only long cells had a tooltip.

**Fix:** Wide characters count twice, every cell has a tooltip, spaces are kept, control characters appear as symbols, and the cut is
marked.

**Test:** `test_cells_show_their_whole_text_or_mark_the_cut`.
