# interrupted-delivery-strands-calls: A `KeyboardInterrupt` left asyncio calls pending forever (fixed)

**Found by** an independent model-run review of 0.7.0.

**Symptom.** If a signal handler raised while results were delivered, and the loop ran again, the other calls of that delivery never ended.

**Cause.** The ids of the ready calls had been taken from the queue, and were lost with the exception.

**Fix.** The queue announces the remaining results again. The call whose result may be lost fails: a write as `outcome_unknown`, a read as `unavailable`.

**Test.** `test_interrupted_delivery_ends_every_asyncio_call`.
