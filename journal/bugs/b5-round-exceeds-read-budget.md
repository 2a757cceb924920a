# b5-round-exceeds-read-budget: one round of a scan requested many times `read_budget_bytes` (partly fixed)

**Found by:** an independent model-run reading of the documents, which disagreed on whether the option is a bound.

**Symptom:** With a budget of 1 MiB, one scan requested 9 MiB at once.

**Cause:** A round that found any room could have 512 requests of at least 64 KiB, and each stripe asked for 768 KiB whatever the budget.

**Fix:** A scan has at most one request per 64 KiB of its half of the budget, and stripes share that half as other requests do.

**Cost:** With a small budget, a wide scan takes more round trips.

**What no fix can remove:** The option cannot be an exact bound. A reply has at least one whole record, and a value of 1 MiB alone fills the smallest budget; the client learns its size
only from the reply. A scan of a spread range must hold a reply of each of up to 64 siblings before it can deliver a record. A stream whose consumer is paused holds its data indefinitely,
so if streams, or the retries of an unreachable range, counted against the same budget, they would block all other reads. docs/reference/client.md lists these terms.

**Test:** `SmallReadBudgetTest.OneRoundOfAWideScanStaysWithinTheBudget`.
`RepliesWithLargeRecordsStayWithinTheBudget` is the expected failure: with a budget of 1 MiB, one scan of 12 buckets with a value of 500 kB each has 6 MB in flight.
