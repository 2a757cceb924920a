# absolute-url-request-refused: An HTTP request whose target is an absolute URL gets status 400 (open)

**Found by:** an independent model-run test of the HTTP API.

**Symptom:** `GET http://HOST:PORT/v1/records?route=R17 HTTP/1.1` is refused as `malformed URL`, with the misleading advice to percent-encode its parameters.
RFC 9112, section 3.2.2, requires a server to accept that form. A client sends it only if it takes the node for a forward proxy.

**Cause:** `ParseTarget` parses only the origin form.

**Why it is open:** The target's authority would then replace the `Host` header, so a fix must also pass it to the origin policy. The refusal executes nothing.

**Test:** `test_request_target_in_absolute_form_is_served` is the expected failure.
