# unbound-client-ignores-write-bound: A client that had not reached its cluster held any amount of pending writes

**Found by** an independent model-run test of the clients and the HTTP API.

**Symptom.** While its seeds were silent, a new client kept 600 puts of 1 MiB pending, instead of refusing all beyond 64 MiB.

**Cause.** A write waited for the seeds' vote before it was counted.

**Fix.** It is counted first.

**Test.** `WriteBlockingTest.ClientThatHasNotReachedItsClusterBoundsItsPendingWrites`.
