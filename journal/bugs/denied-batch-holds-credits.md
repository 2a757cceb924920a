# denied-batch-holds-credits: Forbidden batches held the credits of authorized clients

**Found by** an independent model-run test of the clients and the HTTP API.

**Symptom.** Beside eight `inserter` clients that sent batches of puts, up to a third of a `writer`'s puts failed as `overloaded`. One forbidden
batch alone took up to 5 s.

**Cause.** The role check refused a request before admission saw it, so its credit stayed reserved until it expired.

**Fix.** The refusal releases the credit, as that of a misdirected write does.

**Test.** `WriteBlockingTest.ForbiddenBatchReleasesItsCredits`.
