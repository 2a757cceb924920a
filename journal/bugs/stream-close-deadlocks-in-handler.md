# stream-close-deadlocks-in-handler: `close()` of a stream deadlocked in a signal handler (fixed)

**Found by** a model-run test.

**Symptom.** The program hung. No release had it: it came with [the iterator objects](cancelled-wait-ends-async-stream.md).

**Cause.** The handler ran on the thread that held the stream's lock.

**Fix.** The lock is reentrant, and a page is dropped if a handler has closed or advanced the stream meanwhile.

**Test.** `test_signal_handler_may_close_a_stream`.
