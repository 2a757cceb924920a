# http-continued-read-as-false: `continued=True` was read as false

**Found by** a model-run reading of the code, and then shown by its test.

**Symptom.** `GET /v1/buckets` took every value of `continued` but `true` for false, including Python's `True`.

**Cause.** The parameter was compared with one spelling.

**Fix.** It is parsed like `reverse` and `count`: the usual spellings work, and anything else is 400.

**Test.** `test_bad_request_names_its_cause`.
