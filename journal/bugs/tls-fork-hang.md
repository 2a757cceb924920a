# tls-fork-hang: with TLS, a new client in a forked child sometimes hangs

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** In about 1% of the forks during a handshake, the child blocked without limit in its new client.

**Cause:** The parent's I/O thread holds a global OpenSSL lock at the fork, and the child inherits it locked.

**Fix:** The client's calls of OpenSSL, and the release of a thread's OpenSSL state, hold a process-wide lock for reading, which `fork()`
takes for writing. The decode buffer pool has a fork handler too. Cost: two atomic operations per TLS call, and `fork()` waits for a
handshake step.

**Test:** `test_child_that_is_forked_during_handshakes_can_open_a_client`.
