# cancelled-wait-ends-async-stream: After one cancelled wait, an asyncio stream ended without an error (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A consumer bounded each `anext` by `asyncio.timeout`, and waited again. After a pause of the nodes, it got `StopAsyncIteration` after about 10,000 of 100,000 records. The blocking stream likewise looked exhausted after it had raised.

**Cause.** All four streams were generators, and Python reports a generator that has raised as exhausted.

**Fix.** They are iterator objects (python/rpstore/_streams.py). An interrupted wait leaves their position intact. An error, including the cancellation of a page's task when its loop ends, is raised again by every later step.

**Alternatives.** An `__iter__` that returns a generator would keep `for` loops as fast as before, but `iter(stream)` and `enumerate(stream)` would have the bug again.

**Cost.** One Python call per record of a blocking stream.

**Test.** tests/cluster/test_python_interruptions.py: `test_asyncio_stream_continues_after_cancelled_waits`, `test_failed_stream_raises_again`, `test_interrupted_stream_continues`, `test_asyncio_stream_whose_loop_has_ended_raises`.
