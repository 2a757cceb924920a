# absolute-url-request-refused: An HTTP request whose target is an absolute URL got status 400 (fixed)

**Found by:** an independent model-run test of the HTTP API.

**Symptom:** `GET http://HOST:PORT/v1/records?route=R17 HTTP/1.1` is refused as `malformed URL`, with the misleading advice to percent-encode its parameters.
RFC 9112, section 3.2.2, requires a server to accept that form. A client sends it only if it takes the node for a forward proxy.

**Cause:** `ParseTarget` parses only the origin form.

**Fix:** The connection converts an absolute target first. Its authority replaces the `Host` header, so the origin policy checks that.

**Test:** `test_request_target_in_absolute_form_is_served`.
