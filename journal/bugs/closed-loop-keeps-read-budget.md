# closed-loop-keeps-read-budget: An `AsyncClient` refused all reads after an event loop closed with an unfinished one

**Found by** an independent model-run test of the clients and the HTTP API.

**Symptom.** A job left a stream after its first record and closed its loop without `shutdown_asyncgens`. Every later read of that client
failed as `overloaded`.

**Cause.** Only a task's `finally` discards its queued results, and a closed loop never runs it. The results held the read budget.

**Fix.** Each call first discards the calls of closed loops.

**Test.** `test_asyncio_stream_of_a_closed_loop_holds_no_read_budget`.
