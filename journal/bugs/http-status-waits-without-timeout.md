# http-status-waits-without-timeout: Requests for `/v1/status` queued without a timeout (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** While a gateway's nodes were paused, the last of 48 callers got its 503 after 30 s, with a timeout of 5 s.

**Cause.** Eight threads serve these requests, and the timeout began only when one was free.

**Fix.** The timeout begins when the request is dispatched. The queue is in that order, so each request gets a thread before its timeout ends.

**Alternatives.** Without the eight threads, a thousand callers would start a thousand surveys of the cluster. Sharing one survey would give a caller a state from before its request.

**Test.** `test_status_requests_do_not_wait_for_each_others_timeouts`.
