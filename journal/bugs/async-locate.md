# async-locate: `AsyncClient.locate` overruns its timeout, and makes `close` skip pending writes

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** 200 concurrent calls with a timeout of 1 s took up to 6.9 s. `close` returned at once while a `locate` and a `put` were
pending.

**Cause:** `locate` runs the blocking method in the default executor, so its timeout starts only when a thread is free. The bound method
keeps the native client alive, whose destructor is what `close` waits for.

**Fix:** The C++ client has `LocateAsync`, which Python calls like the other methods.

**Test:** `test_concurrent_locate_calls_end_within_their_timeout`.
