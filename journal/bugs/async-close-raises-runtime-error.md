# async-close-raises-runtime-error: `AsyncClient.close` raised once the main thread had returned (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Leaving `async with` in another thread raised "cannot schedule new futures after interpreter shutdown".

**Cause.** `close` used `asyncio.to_thread`.

**Fix.** A native thread destroys the client, and reports that like any other call.

**Test.** `test_asyncio_client_closes_after_the_main_thread_has_returned`.
