# http-exception-ends-node: An exception in an HTTP handler would end the process (fixed)

**Found by** an independent model-run review of 0.7.0.

**Symptom.** None on record: a review found that a long `Link` header would throw if the limit of a header were raised.

**Cause.** Nothing caught an exception on the threads that serve HTTP.

**Fix.** The handlers, and the steps that format scans, groups and changes, fail their request: a read as `unavailable`, a write as `outcome_unknown`.

**Test.** `test_exception_in_an_http_handler_fails_only_its_request`.
