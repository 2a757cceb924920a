# interrupt-drops-async-stream-batch: After Ctrl-C, an asyncio stream could omit a batch and end without an error (fixed)

**Found by** a model-run test.

**Symptom.** A program caught `KeyboardInterrupt` and let its tasks finish. 15 of 1,963 interrupted streams ended normally with too few records.

**Cause.** The exception arose after a batch had left the native queue, and before the stream had it.

**Fix.** [The call whose result was being delivered fails](interrupted-delivery-strands-calls.md), so its stream raises. The same trial then had no gap in 2,874 streams.

**Test.** `test_interrupted_delivery_ends_every_asyncio_call`, `test_interrupted_delivery_fails_an_asyncio_stream`.
