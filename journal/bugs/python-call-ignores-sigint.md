# python-call-ignores-sigint: Ctrl-C did not end a blocked Python call before its timeout (fixed)

**Found by:** an independent model-run test of the Python client.

**Symptom:** With two of three nodes killed, `Client(timeout=60).get(key)` was still running 15 s after SIGINT, and so was a program with `AsyncClient`.
The default timeout bounds the delay to 5 s. `timeout=inf` means 30 days.

**Cause:** Python runs a signal handler only between bytecodes. The extension made one blocking call of the C++ client without the GIL, and never called `PyErr_CheckSignals`.
`asyncio` did cancel its wait, but the client's destructor waits for every pending operation, including cancelled ones.

**Fix:** `python/client_handle.h` starts each call asynchronously, and checks for signals every 50 ms. An interrupted read is stopped. A write cannot be, so a client that still has one is destroyed
on another thread, and its next write first waits for it: a program that bounds a `put` by a signal and then writes another value would otherwise risk their order.

gRPC's Python client had the same fault, and now [bounds its waits](https://github.com/grpc/grpc/pull/19481) so that signal handlers can run.

**Cost:** In six alternating runs on an overloaded machine, the fastest tenth of `get` calls took 0.14 to 0.21 ms against 0.13 to 0.19 ms, and the best of seven queries of 500,000 records 27 to 42 ms against 24 to 39 ms.

**Test:** `test_sigint_ends_a_program_whose_call_waits`, `test_interrupted_write_precedes_the_next_one`.
