# tls-abort-at-exit: a global C++ client with TLS aborts at exit

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** A program that returned from `main` with pending inserts on a global client got SIGABRT, and none was stored.

**Cause:** OpenSSL registers its cleanup with `atexit` after the global's destructor was registered, so the cleanup runs first. `SSL_new`
then returns null on the I/O thread.

**Fix:** The library disables OpenSSL's exit handler when it is loaded. If the application has used OpenSSL even earlier, as Python's `ssl`
module may, a session that cannot be created fails as `unavailable` instead of aborting.

**Test:** `test_global_client_stores_its_pending_insert_at_exit`.
