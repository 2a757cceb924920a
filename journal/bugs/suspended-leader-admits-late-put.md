# suspended-leader-admits-late-put: A leader that kept its term through a suspension admitted expired writes

**Found by** the simulator's history checker, which was then [given an allowance](../write-deadlines.md#measurements) for it.

**Symptom.** A put timed out while its leader's machine was suspended, and no other quorum existed. After the resumption the caller wrote the key again, and the delayed put overwrote that.

**Cause.** Deadlines were stated in `CLOCK_MONOTONIC`, which stops during a suspension. The design assumed that an election follows each one.

**Fix.** `DeadlineClock` follows `CLOCK_BOOTTIME`. Some kernels measure a suspension with the real-time clock, in whole seconds, so the leader also changes its clock id
when the two clocks have diverged by a millisecond. Every earlier sample is then refused.

**What remains.** A hypervisor that stops the boot clock too breaks the stated assumption on the leader's clock rate. The simulator keeps its allowance for that fault only, and now injects suspensions without one.

**Cost.** Two more clock readings for each write request with a deadline, and one more round trip for each client after a suspension.

**Tests.** `WriteDeadlineTest.SuspendedLeaderRefusesALatePut` and `SuspensionInvalidatesTheSamplesOnce`.
