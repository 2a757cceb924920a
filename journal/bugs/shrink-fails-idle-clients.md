# shrink-fails-idle-clients: after a large shrink, an idle client's first read can spend its timeout on powered-off machines

**Found by:** an independent model-run test of shrinking. It is the remainder of [reads-stall-on-removed-nodes](reads-stall-on-removed-nodes.md).

**Symptom:** After four fifths of the nodes were removed and powered off, 6% to 7% of the idle clients' first gets ended as `unavailable`, although their seeds ran. In 0.5.0, 18% did. That was on a loaded machine; with less load, 6 of 750 failed.
No put failed, and no get after a shrink from 9 to 3 nodes or from 20 to 10.

**Cause:** A read tries about 11 silent nodes within its timeout. After the members of its outdated route, it chooses at random among its seeds and 16 contacts, most of which are gone.

**Fix:** If the fifth or a later attempt of a read or a look-up meets a contact whose host acknowledges nothing, and no contact has just answered, the client pings eight contacts at once. The next attempts prefer those that answer.
Slow nodes and silent members of the key's group cause no such pings. Preferring the seeds was rejected: it would spend the attempts on them if their machines are the removed ones.

**Cost:** Up to eight new connections for each such attempt. With one of three zones off, about one miss in 243 gets that far.

**Test:** `ClientReachabilityTest.IdleClientsReadAfterMostNodesWereRemovedAndPoweredOff`, whose 500 gets now all succeed.
