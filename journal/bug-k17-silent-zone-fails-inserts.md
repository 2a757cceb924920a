# k17-silent-zone-fails-inserts: a few inserts spent their timeout when a zone went silent under a fast-moving tail

**Found by:** an independent model-run test of the known bugs and leads.

**Symptom:** With `scatter`, 4 KiB buckets and one of three zones paused, 1 to 4 of 123,000 inserts ended as `outcome_unknown`, although
every group kept its quorum.

**Cause:** Traces of the simulated inserts showed two. Those that spent their timeout had lost their image entry, and every look-up of their index page
failed. One page in 27 had all three holders in the silent zone, and a look-up gives up before it reaches a substitute. Shorter delays came from replacing one
silent relay by the next untried contact.

**Fix:** A page's holders are never all in one zone. After a failed look-up the client pings six contacts, and a retry prefers one that has just answered.
Replies that name silent nodes, the earlier plan, would not help: gossip knows none in the first seconds. The pings alone left 2 of 96 runs with an insert of about 5 s.

**Partly open:** In 400 simulated outages the slowest insert took 1.9 s, and 29 had one over 1.5 s, against 44 of 96 before. Such a write follows its tail through
several groups, and waits for the failover of a relay, a handoff and a leader in turn.

**Cost:** Six pings when look-ups start to fail. A zone with few nodes holds more than its share of the pages.

**Test:** `ClientReachabilityTest.NoIndexPageHasAllItsHoldersInOneZone`. `SilentZoneDelaysInsertsOnlyBriefly` requires that no insert comes near its
timeout, and is an expected failure for the bound of 1.5 s.
