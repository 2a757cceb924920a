# oversized-body-reset: an HTTP body over 8 MiB gets a connection reset instead of status 400

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** Clients that send the whole body before they read, such as Python's `http.client`, got `ConnectionResetError` or
`BrokenPipeError`. Nothing was stored.

**Cause:** The server closes the socket after its response while the body is unread, so the kernel sends RST.

**Open.** Intended fix: shut down the sending side after the response, and discard input within a bound of time and bytes.

**Test:** `test_oversized_body_gets_status_400` is the expected failure.
