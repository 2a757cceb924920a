# next-page-exceeds-header-limit: An HTTP scan returned a `next` that every node refused (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A request of 13,421 bytes got a `next` of 17,092, and that got status 400.

**Cause.** `next` encoded every parameter again, which made some three times as long, and added a key of up to 3 KiB.

**Fix.** The unchanged parameters keep their received encoding, and a request with `continued=true` may have 4 KiB more header. So every accepted request has an accepted `next`.

**Alternatives.** Refusing a first page whose `next` might not fit would also refuse callers that never ask for a second.

**Test.** `test_next_of_the_largest_request_is_accepted`.
