# python-call-ignores-sigint: Ctrl-C does not end a blocked Python call before its timeout (open)

**Found by:** an independent model-run test of the Python client.

**Symptom:** With two of three nodes killed, `Client(timeout=60).get(key)` was still running 15 s after SIGINT, and so was a program with `AsyncClient`.
The default timeout bounds the delay to 5 s. `timeout=inf` means 30 days.

**Cause:** Python runs a signal handler only between bytecodes. `python/native.cc` makes one blocking call of the C++ client without the GIL, and never calls `PyErr_CheckSignals`.
`asyncio` does cancel its wait, but the client's destructor waits for every pending operation, including cancelled ones.

**Why it is open:** A fix has two parts. The binding must start each call asynchronously and wait in short steps. The C++ client must also be able to abandon its pending operations,
or the program would wait as long at exit. No answer is wrong meanwhile, and SIGTERM ends the process unless the program handles it.

gRPC's Python client had the same fault, and now [bounds its waits](https://github.com/grpc/grpc/pull/19481) so that signal handlers can run.

**Test:** `test_sigint_interrupts_a_blocked_python_call` is the expected failure. It covers the blocking client.
