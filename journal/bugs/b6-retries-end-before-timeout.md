# b6-retries-end-before-timeout: an unanswered write is not repeated until a long `timeout` ends (open)

**Found by:** an independent model-run reading of the documents, which disagreed on how long a write is retried.

**Symptom:** A write that has gone unanswered ends as `outcome_unknown` after two minutes, or after ten seconds while its group's deduplication table exceeds 8 MiB. A write
that has only been refused is retried until `timeout`.

**Why no complete fix exists:** To repeat such a write safely, its group must remember whether it was applied. The group cannot tell a client that is cut off from one that has exited, so
it would have to keep an entry for every client for that client's `timeout`, which may be 30 days, and the number of clients has no bound. A bounded table must then either refuse the
writes of new clients, which is an outage that exited clients cause, or forget entries. A repetition after that could apply twice, and overwrite a later acknowledged write.

**Not built:** A longer period while the table is small would only move the limit, and would change the replicated rule that prevents duplicates.

**What callers can do:** The status is truthful, and repeating an `Insert` is safe. With the default `timeout` of 5 s, neither limit applies.

**Test:** `LongWriteTimeoutTest.UnansweredWriteIsRepeatedUntilItsTimeout` is the expected failure.
