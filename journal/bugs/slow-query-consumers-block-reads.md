# slow-query-consumers-block-reads: Four slow `QueryStreamAsync` consumers failed the client's other scans (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** In a healthy cluster, a scan failed with "no reply", and a query of one record took 5 s with a timeout of 2 s.

**Cause.** The consumers ran on the four decode threads.

**Fix.** They have a pool of their own, of up to 256 threads that start on demand. Beyond that, only other such streams wait.

**Test.** `ThreadedClientTest.QueryConsumerMayReserveBudgetAndBlockWithoutDelayingOtherReads`.
