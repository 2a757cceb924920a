# cpp-tls-exit-race: A C++ program with active TLS clients could crash at exit (fixed)

**Found by** an independent model-run review of 0.7.0.

**Symptom.** A program had used OpenSSL before the library was loaded, and 32 detached threads opened clients while it exited. It crashed in 30 of 30 runs.

**Cause.** OpenSSL's exit handler freed its state. Only the Python module [stopped the clients first](python-tls-crash-at-exit.md).

**Fix.** The library registers that handler when it is loaded, if OpenSSL has been used by then. Otherwise it can disable OpenSSL's handler, and a global client still finishes its writes.

**Alternatives.** The handler alone left 5 crashes in 150 runs: a thread that ended after it ran OpenSSL's thread-specific destructor during OpenSSL's cleanup. Such a thread now skips its remaining destructors. Blocking it instead would hang a destructor that joins it.

**Test.** `test_program_that_used_openssl_first_exits_cleanly`.
