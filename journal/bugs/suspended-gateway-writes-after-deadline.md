# suspended-gateway-writes-after-deadline: A resumed gateway executed puts after their `deadline`

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A gateway's machine was suspended for 2.5 s with puts in flight. Their callers wrote the keys again after the `deadline`. On resumption the old values overwrote 1 to 16 acknowledged puts, in 5 of 5 runs.

**Cause.** The HTTP server converted the wall time once to `CLOCK_MONOTONIC`, which stops during a suspension. The leader refused the late attempt, but the client then took a new clock sample and sent the write again with its apparent remaining time.

**Fix.** A caller's deadline has the type `BootTime` from the HTTP server to the write batch, and each attempt converts it anew. A node's HTTP port shares that code.
The lifetime of a gateway's revocation list had the same mistake, and uses the boot clock too.

**Cost.** Two more clock readings for each write request.

**Test.** `WriteDeadlineTest.CallerDeadlinePassesWhileTheClientIsSuspended`.
