# b5-round-exceeds-read-budget: one round of a scan requested many times `read_budget_bytes`

**Found by:** an independent model-run reading of the documents, which disagreed on whether the option is a bound.

**Symptom:** With a budget of 1 MiB, one scan requested 9 MiB at once.

**Cause:** A round that found any room could have 512 requests of at least 64 KiB, and each stripe asked for 768 KiB whatever the budget.

**Fix:** A scan has at most one request per 64 KiB of its half of the budget, and stripes share that half as other requests do.
Once a reply has exceeded twice its bound, as one with a large value does, each request reserves that size. The estimate decays by a 32nd with every other reply.
With a budget of 1 MiB, a scan of 12 buckets with a value of 500 kB each then has 1 MB in flight instead of 6 MB.

**Tried:** Starting the estimate at 512 KiB would bound the first round too. But 64 scans then fill the budget, and small scans waited 15 and 50 ms in two tests that allow 10.

**Cost:** With a small budget, a wide scan takes more round trips. After a value of 1 MiB, a default client has 32 requests of small scans pending instead of 512, and regains those within 90 replies.

**What no fix can remove:** The option cannot be an exact bound. A reply has at least one whole record, and a value of 1 MiB alone fills the smallest budget; the client learns its size
only from the reply. A scan of a spread range must hold a reply of each of up to 64 siblings before it can deliver a record. A stream whose consumer is paused holds its data indefinitely,
so if streams, or the retries of an unreachable range, counted against the same budget, they would block all other reads. docs/reference/client.md lists these terms.

**Test:** `SmallReadBudgetTest.OneRoundOfAWideScanStaysWithinTheBudget`.
`RepliesWithLargeRecordsStayWithinTheBudget` has the large values.
