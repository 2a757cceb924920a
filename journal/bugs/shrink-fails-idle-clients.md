# shrink-fails-idle-clients: after a large shrink, an idle client's first read can spend its timeout on powered-off machines (open)

**Found by:** an independent model-run test of shrinking. It is the remainder of [reads-stall-on-removed-nodes](reads-stall-on-removed-nodes.md).

**Symptom:** After four fifths of the nodes were removed and powered off, 6% to 7% of the idle clients' first gets ended as `unavailable`, although their seeds ran. In 0.5.0, 18% did. That was on a loaded machine; with less load, 6 of 750 failed.
No put failed, and no get after a shrink from 9 to 3 nodes or from 20 to 10.

**Cause:** A read tries about 11 silent nodes within its timeout. After the members of its outdated route, it chooses at random among its seeds and 16 contacts, most of which are gone.

**Why it stays open:** Preferring the seeds would fix this case, but would spend those attempts on the seeds if their machines are the removed ones. It would also send all clients of a failing group
to a few seeds. Asking several contacts at once, as writes do, was not built.

**Test:** `ClientReachabilityTest.IdleClientsReadAfterMostNodesWereRemovedAndPoweredOff` is an intermittent expected failure.
