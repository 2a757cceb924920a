# sys-exit-abandons-async-writes: `sys.exit(0)` inside `async with AsyncClient` abandoned the started writes (fixed)

**Found by** a model-run test.

**Symptom.** 37,480 of 200,000 records were stored, with exit status 0. No release had it: it came with [interruptible calls](python-call-ignores-sigint.md).

**Cause.** The block skipped `close` for everything that is no `Exception`.

**Fix.** Only a cancellation and `KeyboardInterrupt` skip the wait.

**Test.** `test_exit_from_an_asyncio_client_waits_for_its_writes`.
