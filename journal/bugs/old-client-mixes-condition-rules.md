# old-client-mixes-condition-rules: A client of 0.7.0 got another count from each run of one condition (fixed)

**Found by** a model-run test.

**Symptom.** With one or two nodes upgraded, ten runs of `grams>=1000` gave eight counts between the old answer and the new one. No release had it.

**Cause.** New nodes applied [the new rules](../revised-conditions.md) to an old client's query, and old nodes and the client the old ones.

**Fix.** A new node answers such a query with its stored blocks.

**Cost.** Until it is upgraded, an old client receives the whole range for a numeric bound or a condition on `time`.

**Test.** `test_client_of_the_previous_release_applies_only_its_own_rules`.
