# k17-silent-zone-fails-inserts: a few inserts spent their timeout when a zone went silent under a fast-moving tail

**Found by:** an independent model-run test of suspected bugs.

**Symptom:** With `scatter`, 4 KiB buckets and one of three zones paused, 1 to 4 of 123,000 inserts ended as `outcome_unknown`, although
every group kept its quorum.

**Cause:** Traces of the simulated inserts showed two. Those that spent their timeout had lost their image entry, and every look-up of their index page
failed. One page in 27 had all three holders in the silent zone, and a look-up gives up before it reaches a substitute. Shorter delays came from replacing one
silent relay by the next untried contact.

**Fix:** A page's holders are never all in one zone, and a retry prefers a contact that has just answered. Replies that name silent nodes, the earlier plan,
would not help: gossip knows none in the first seconds.

Later traces showed the rest: of 600 clients, one or two find five or six contacts in a row in the silent zone, and their look-ups were then suspended for 500 ms.
The suspension now begins after the third failed look-up instead of the second.

**Partly open:** That cut the simulated outages with an insert over 1.5 s from 21 of 48 to 4, and the slowest insert from 1.95 s to 1.56 s. A client does not know the zones of
its seeds, so it can still try many silent ones in a row.

**Failed attempts:** Pinging six contacts after a failed look-up cut those runs to 29 of 400. But look-ups also fail in an overload, where the pings of 2,000 clients
deposed a leader (`ClientBurstTest`). Preferring contacts that have just accepted a connection, and suspecting those that a look-up has overtaken, gained nothing.

**Cost:** A zone with few nodes holds more than its share of the pages. A client of a silent or overloaded cluster sends three more look-ups before it backs off.

**Test:** `ClientReachabilityTest.NoIndexPageHasAllItsHoldersInOneZone`. `SilentZoneDelaysInsertsOnlyBriefly` requires that no insert comes near its
timeout, and is an intermittent expected failure for the bound of 1.5 s. A [miss on a spread tail](owner-omits-siblings.md) met the same delay with the default placement, until the owners learned their siblings.
