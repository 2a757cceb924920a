# python-query-cannot-be-stopped: Nothing stopped a Python `query` (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** With `timeout=2`, a process ended about 10 s after SIGINT, and `close()` took as long after a cancellation. The delay grew with the range.

**Cause.** The timeout of a query applies to each batch, and the extension ran it without a stop token.

**Fix.** Every read has a stop token. A cancellation requests the stop, and so does [a signal handler that raises](python-call-ignores-sigint.md).

**Test.** `test_cancelled_asyncio_reads_do_not_delay_close`, `test_sigint_ends_a_program_whose_call_waits`.
