# slow-nodes-multiply-lookups: At a round trip of 200 ms, a new client's insert causes 32 forwards (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** On 16 idle nodes that answered after 200 ms, 300 inserts of new clients caused 9,674 forwards and 123 broadcasts, against 279 and 0 without the delay. Scans broadcast already at 40 ms. In an overload, this traffic slows the nodes further.

**Cause.** Fixed timeouts multiply. A stalled miss polls up to three contacts, each of which starts three rounds, the first of 60 ms. A forward gives each page holder 120 ms (`kPageHolderTimeout`) and discards its late reply. A substitute without the page is then asked, and may broadcast.

**Fix.** No fix was tried yet. The finder proposes to accept late replies, to scale these timeouts by the measured latency, and to substitute only for holders that gossip or TCP reports as silent.

**Test.** `test_slow_round_trips_cause_no_additional_forwards` is the expected failure.
