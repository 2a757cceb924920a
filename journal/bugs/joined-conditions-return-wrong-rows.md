# joined-conditions-return-wrong-rows: Two conditions in one `--where` were read as one (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `event=lost,grams>=1000` returned a lost parcel of 999 g, and `event='lost'` returned nothing, both with exit status 0.

**Cause.** An unquoted value ended only at a comma, so the second condition became a value. Single quotes were part of the text.

**Fix.** An unquoted value with one of `=!<>` is refused, and so is a name or value in single, back or typographic quotes. The error has the correct spelling. A lone apostrophe, as in `'s-Hertogenbosch`, is text.

**Cost.** `note=Hello!` now needs its quotes, as the manual always said.

**Test.** `ConditionTest.RefusesJoinedConditionsAndOtherQuotes`, `test_selection_has_one_meaning`.
