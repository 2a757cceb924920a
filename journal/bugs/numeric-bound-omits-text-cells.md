# numeric-bound-omits-text-cells: `due>=2027` omitted every cell that is no number (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** On ISO dates, `due>=2027` and `due<2027` both returned nothing, although the manual says that other cells compare as bytes.

**Cause.** The constant alone selected the numeric comparison, and a cell that did not parse matched nothing.

**Fix.** Such a cell compares as bytes. An empty cell still matches no numeric bound. Spaces around a number are ignored.

**Cost.** `grams>=1000` now matches `unknown`. During a rolling upgrade, nodes of 0.7.0 send stored blocks for such a condition, and the client evaluates it ([the decision](../revised-conditions.md)).

**Test.** `RecordQueryTest.TextThatIsNoNumberComparesAsBytesUnlessItIsEmpty`, which replaces an assertion of the old behaviour, and `test_selection_has_one_meaning`.
