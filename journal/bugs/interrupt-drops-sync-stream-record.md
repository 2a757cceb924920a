# interrupt-drops-sync-stream-record: An interrupted `scan_stream` could skip the first record of a page (fixed)

**Found by** a model-run test.

**Symptom.** 14 of 3,314 interrupted streams continued without one record. No release had it: it came with [the iterator objects](cancelled-wait-ends-async-stream.md).

**Cause.** The first record of a page was taken by a call of `next`, after which Python runs signal handlers.

**Fix.** Every record is taken by a `for` statement and returned at once.

**Test.** `test_stream_loses_no_record_wherever_a_signal_handler_raises`.
