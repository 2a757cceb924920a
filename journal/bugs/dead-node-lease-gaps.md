# dead-node-lease-gaps: Dead nodes can outlast the wait for their leases (narrowed)

**Found by** model-run readings of [the lease](../membership-lease.md).

**Symptom.** A dead node serves stale reads and loses writes after its ranges serve elsewhere.

**Cases.** 
| Case | State |
|---|---|
| It resumes from a suspension | Fixed: the lease runs on the boot clock |
| It was cut off in the ungranted time after `upgrade finalize`, or after the fourth host joined | Fixed: it has [published no quorum](../counted-hosts.md) then, so the command needs `--powered-off` |
| A program calls `node-remove`, without the pings of the command line | The node now checks that a lease stops the dead ones, or needs `powered_off` |
| Its boot clock is over 9% slow, or a hypervisor stops it | Open |
| It gets grants from a host whose disk was rolled back, behind its partition | Open |

**Why the rest has no fix.** A node whose clocks have all stopped has the state and the inputs of one that was never paused. Only a call to other hosts for each request would tell them apart, which is no lease. A rolled-back grantor has likewise the state and the inputs of the time before the removal.

**Tests.** `MembershipLeaseTest.SuspensionUsesUpTheLease`, `LeaseHolderTest.TimeForTheFirstRenewalDoesNotDependOnGrants`. `StoppedBootClockDoesNotPreserveTheLease` is the expected failure.
