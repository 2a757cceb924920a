# http-wrong-path-reads-as-absent: A wrong base path answered `not_found`, like an absent key

**Found by** a model-run reading of the code, and then shown by its test.

**Symptom.** `GET /api/v1/record?key=a` returned 404 with the code `not_found`, whether or not the record existed.

**Cause.** Only unknown paths below `/v1/` were `invalid_argument`.

**Fix.** Every unknown path is 400 `invalid_argument`.

**Test.** `test_bad_request_names_its_cause`.
