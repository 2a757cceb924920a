# tls-abort-at-exit: a global C++ client with TLS aborts at exit

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** A program that returned from `main` with pending inserts on a global client got SIGABRT, and none was stored.

**Cause:** OpenSSL registers its cleanup with `atexit` after the global's destructor was registered, so the cleanup runs first. `SSL_new`
then returns null on the I/O thread.

**Open.** Intended fix: initialize OpenSSL with `OPENSSL_INIT_NO_ATEXIT`, and fail the connection if `SSL_new` returns null.

**Test:** `test_global_client_stores_its_pending_insert_at_exit` is the expected failure.
