# oversized-body-reset: an HTTP body over 8 MiB gets a connection reset instead of status 400

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** Clients that send the whole body before they read, such as Python's `http.client`, got `ConnectionResetError` or
`BrokenPipeError`. Nothing was stored.

**Cause:** The server closes the socket after its response while the body is unread, so the kernel sends RST.

**Fix:** After a response to an unread body, the node closes only its sending side, and discards input until the peer closes or for 30 s.
Such a connection counts as idle.

**Test:** `test_oversized_body_gets_status_400`.
