# http-batches-refuse-single-inserts: One job's HTTP batches made a node refuse other callers' single inserts

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 24 to 39% of other callers' single inserts got status 429 at once in a healthy cluster, in four of four runs. With the job on another node, none of 701 did.

**Cause.** All HTTP callers of a node or gateway share one `Client`, whose limit of 64 MiB of pending writes refused small and large writes alike. The budget for HTTP bodies admits far more, a quarter of `--memory-limit`.
The I/O thread's limit of pending mutations had the same fault: 64 large batches filled it.

**Fix.** Small calls keep a reserve in both limits, in every interface. That alone would still refuse a value of 20 KB, and the batches themselves. So the mutations of a large HTTP request first wait in order
for a budget of 48 MiB, and their timeout starts afterwards. A second client for batches was rejected: it doubles the connections and the image, and refuses the batches all the same.

| 32 connections post batches of 7 MB, and others values of 150 bytes and 20 KB; alternating runs | Before | After |
|---|---|---|
| Failed small requests | 34 of 421; 92 of 470 | 0 of 510; 0 of 533 |
| Their longest, s | 0.71; 0.50 | 0.27; 0.22 |
| The batches' stored records, thousand a second | 786; 756 | 785; 845 |
| Their refused records | 1,216,251; 1,184,000 | 0; 0 |

**Cost.** A client that has both kinds of call can hold 80 MiB instead of 64.

**Tests.** `test_batches_beyond_the_limit_of_pending_writes_wait_in_order`, and the two tests named `SmallCallsKeepAReserve...`.
