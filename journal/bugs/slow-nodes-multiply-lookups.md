# slow-nodes-multiply-lookups: At a round trip of 200 ms, a new client's insert causes 32 forwards

**Found by** an independent model-run test of 0.7.0.

**Symptom.** On 16 idle nodes that answered after 200 ms, 300 inserts of new clients caused 9,674 forwards and 123 broadcasts, against 279 and 0 without the delay. Scans broadcast already at 40 ms. In an overload, this traffic slows the nodes further.

**Cause.** Fixed timeouts multiply. A stalled miss polls up to three contacts, each of which starts three rounds, the first of 60 ms. A forward gives each page holder 120 ms (`kPageHolderTimeout`) and discards its late reply. A substitute without the page is then asked, and may broadcast.

**Fix.** [The timers follow the measured round trip](../round-trip-timeouts.md), late replies count, and only holders that ignore pings get a substitute. In one run at 200 ms:

| 300 requests: forwards; broadcasts | Before | After | After, without the delay |
|---|---|---|---|
| Inserts | 9,674; 123 | 278; 0 | 266; 0 |
| Scans | 2,528; 111 | 330; 0 | 326; 0 |
| Gets | 2,270; 63 | 326; 0 | 328; 0 |

**Cost.** While most round trips exceed 60 ms, a client notices a failed leader later: after three round trips, and at most half of its timeout. The wire format is unchanged.

**Tests.** `SlowClusterTest`, `SlowForwardTest`, `SlowWriteTest`, `RoundTripEstimatorTest`, `test_slow_round_trips_cause_no_additional_forwards`.
