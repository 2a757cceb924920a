# tls-fork-hang: with TLS, a new client in a forked child sometimes hangs

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** In about 1% of the forks during a handshake, the child blocked without limit in its new client.

**Cause:** The parent's I/O thread holds a global OpenSSL lock at the fork, and the child inherits it locked.

**Open.** Intended fix: take a process-wide lock, shared around OpenSSL calls, exclusively in a `pthread_atfork` handler.

**Test:** `test_child_that_is_forked_during_handshakes_can_open_a_client` is the expected failure. It forks for 15 s, and can miss the bug.
