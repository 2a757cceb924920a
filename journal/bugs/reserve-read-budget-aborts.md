# reserve-read-budget-aborts: `ReserveReadBudget` aborted in the callback of `QueryStreamAsync` (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `check failed: is_inside_callback`.

**Cause.** It required the I/O thread, on which that callback does not run.

**Fix.** Any thread may call it. From another thread, the new total is posted to the I/O thread.

**Test.** `ThreadedClientTest.QueryConsumerMayReserveBudgetAndBlockWithoutDelayingOtherReads`.
