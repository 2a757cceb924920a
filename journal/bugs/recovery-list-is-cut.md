# recovery-list-is-cut: A forced recovery lost writes outside the ranges that it listed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With 8,400 buckets the list ended after 5,000 ranges, and about 300 of 1,200 lost records were in none of them.

**Cause.** The command used the search of `status`, which stops at 5,000 ranges or after 1 s, and went on with an incomplete result.

**Fix.** The search may take a quarter of the remaining timeout. At either limit, the rest of the key space is listed as one affected range.

**Cost.** That last range may include keys that have lost nothing.

**Test.** `RecoveryRunbookTest.ListCoversTheKeysThatItsSearchHadNoTimeFor`.
