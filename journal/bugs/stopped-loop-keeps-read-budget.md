# stopped-loop-keeps-read-budget: an event loop that was stopped but not closed held an `AsyncClient`'s read budget

**Found by:** a model-run reading of the fix of [closed-loop-keeps-read-budget](closed-loop-keeps-read-budget.md).

**Cause:** That fix discards only the results of closed loops. A stopped loop may run again, so its results must stay.

**Fix:** A call takes the results of stopped loops out of the budget, and keeps them.

**Cost:** Those results are no longer bounded by the budget, only by the number of calls that the stopped loop has pending.

**Test:** `test_asyncio_stream_of_a_closed_loop_holds_no_read_budget[stop]`.
