# python-tls-crash-at-exit: A Python program with an active TLS client could crash at exit (fixed)

**Found by** a model-run test of exits during handshakes. 0.6.0 has the same code.

**Symptom.** A program that had imported `ssl` before `rpstore`, and whose daemon threads were using TLS clients, got SIGSEGV in 8 of 160 exits.

**Cause.** The library [disables OpenSSL's exit handler](tls-abort-at-exit.md), but `ssl` had registered it already. It freed OpenSSL's mutexes while the clients' threads were using them.

**Fix.** The Python module registers an exit handler that runs before OpenSSL's. It waits for the running calls of OpenSSL, and makes later ones fail. They do not block, since the destructor of a client
in a program that embeds Python would then wait forever. The C++ library [has it too](cpp-tls-exit-race.md) since 0.8.0.

**Test.** `test_python_exits_cleanly_while_daemon_threads_use_tls`.
