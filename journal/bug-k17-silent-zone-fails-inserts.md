# k17-silent-zone-fails-inserts: a few inserts spent their timeout when a zone went silent under a fast-moving tail

**Found by:** an independent model-run test of the known bugs and leads.

**Symptom:** With `scatter`, 4 KiB buckets and one of three zones paused, 1 to 4 of 123,000 inserts ended as `outcome_unknown`, although
every group kept its quorum.

**Cause:** Traces of the simulated inserts showed two. Those that spent their timeout had lost their image entry, and every look-up of their index page
failed. One page in 27 had all three holders in the silent zone, and a look-up gives up before it reaches a substitute. Shorter delays came from replacing one
silent relay by the next untried contact.

**Fix:** A page's holders are never all in one zone, and a retry prefers a contact that has just answered. Replies that name silent nodes, the earlier plan,
would not help: gossip knows none in the first seconds.

**Partly open:** In 200 simulated outages no insert failed, and the slowest took 2.5 s. But 90 had one over 1.5 s, as many as before. Such a write meets several silent
relays in a row, or waits for the failover of a relay, a handoff and a leader in turn.

**Failed attempt:** Pinging six contacts after a failed look-up cut those runs to 29 of 400. But look-ups also fail in an overload, where the pings of 2,000 clients
deposed a leader (`ClientBurstTest`).

**Cost:** A zone with few nodes holds more than its share of the pages.

**Test:** `ClientReachabilityTest.NoIndexPageHasAllItsHoldersInOneZone`. `SilentZoneDelaysInsertsOnlyBriefly` requires that no insert comes near its
timeout, and is an expected failure for the bound of 1.5 s.
