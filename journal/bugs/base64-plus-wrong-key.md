# base64-plus-wrong-key: a `+` in a base64 URL parameter named another key

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** `DELETE /v1/record?key_base64=/wAAAAA+` erased the key `/wAAAAA=` and answered 200.

**Cause:** A URL's `+` is a space, and Abseil's decoder skips spaces and needs no padding.

**Fix:** Base64 with a space is refused, with the advice to write `%2B`.

**Test:** `test_unescaped_plus_in_base64_names_no_other_key`.
