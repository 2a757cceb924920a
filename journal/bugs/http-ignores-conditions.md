# http-ignores-conditions: `PUT` with `If-None-Match: *` overwrote a record

**Found by** a model-run reading of the code, and then shown by its test.

**Symptom.** A conditional `PUT` or `DELETE` returned 200 and changed the record although its condition was false.

**Cause.** The server ignored every conditional header.

**Fix.** A write with `If-Match`, `If-None-Match` or `If-Unmodified-Since` gets 400, with a pointer to `POST`.

**Test.** `test_conditional_write_is_refused`.
