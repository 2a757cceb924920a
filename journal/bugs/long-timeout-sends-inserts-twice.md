# long-timeout-sends-inserts-twice: With a timeout of four minutes or more, every insert after an erasure was sent twice

**Found by** a model-run test of the fix of `expired-write-lands-after-pause`.

**Symptom.** 500 inserts took 1,000 requests. No release had this.

**Cause.** A clock sample was used only if it left half of the timeout, but an attempt lasts two minutes at most.

**Fix.** The comparison uses the shorter of the two.

**Tests.** `WriteDeadlineTest.InsertWithALongTimeoutKeepsItsClockSample`.
