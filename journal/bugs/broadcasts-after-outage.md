# broadcasts-after-outage: After a reboot with unavailable ranges, broadcasts took 30 s to fall below one a second

**Found by** a model-run measurement of the [limit on broadcasts](../unavailable-range-broadcasts.md).

**Symptom.** On 100 processes, broadcasts started at 22 a second. On 24 simulated nodes, the first 18 s of reads caused 83.

**Cause.** Every holder had one or two free broadcasts for each page and named owner, and knew nothing of the other holders'.

**Fix.** Every node receives every broadcast, so each keeps the same budget for the whole cluster: a burst of four, and one per 1.5 s. The simulated reads now cause 16. The 100 processes were not run again.
The budget applies only to a page's holders, while a node is down and none has changed for 3 s. Every group with a leader has published its buckets by then. Substitutes are exempt, so no failover waits.

**Cost.** During such an outage, a broadcast repairs a lost publication later. [Its owner repeats it](lost-publication-hides-range.md) instead.

**Test.** `UnavailableRangeTest.ReadsCauseUnderOneBroadcastASecondAndSucceedOnceTheNodesReturn`.
