# number-constant-matches-no-number: `kg>.5` matched no JSON number, and every CSV cell (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** With the constant `.5`, `+0.5` or `5.`, JSON numbers matched no ordering, and strings compared as bytes.

**Cause.** Constants and cells were parsed by JSON's grammar.

**Fix.** `DecimalNumber` accepts a plus sign, and a point with digits on one side only.

**Cost.** During a rolling upgrade, nodes of 0.7.0 send stored blocks for such a condition, and the client evaluates it ([the decision](../revised-conditions.md)).

**Test.** `RecordQueryTest.NumberMayHaveAPlusSignOrLackDigitsOnOneSideOfItsPoint`, `test_selection_has_one_meaning`.
