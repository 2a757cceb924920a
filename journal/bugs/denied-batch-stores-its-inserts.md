# denied-batch-stores-its-inserts: A batch outside a client's role stored most of its inserts (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** One erasure and 2,000 inserts, through a gateway with the role `inserter`, got status 200, and over 1,600 records were stored.

**Cause.** The client cuts a batch by owner and size, and the nodes authorize each part.

**Fix.** A client checks a mixed batch against its own certificate's role before it sends anything. A gateway does so for the whole request, and answers 403.

**Test.** `test_batch_outside_the_role_stores_none_of_its_inserts`, `test_request_needs_the_role_of_both_caller_and_gateway`.
