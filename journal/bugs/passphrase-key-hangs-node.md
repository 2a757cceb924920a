# passphrase-key-hangs-node: a renewed `tls.key` with a passphrase hangs a running node

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** A node whose standard input was an open pipe printed `Enter PEM pass phrase:` and answered nothing more, even after a usable
key was put back.

**Cause:** `LoadCredentials` sets no password callback, so OpenSSL prompts on the event loop.

**Fix:** The passphrase callback refuses, so an encrypted key is an unusable file like any other.

**Test:** `test_renewed_key_with_a_passphrase_does_not_stop_the_node`.
