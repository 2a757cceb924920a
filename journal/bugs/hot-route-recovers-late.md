# hot-route-recovers-late: a hot route's inserts still took over 250 ms in the fourth second after a failure

**Found by:** `HotRouteTest.LeaderIsPaused` and `ZoneOfAFollowerLosesPower` on other schedules, 1 of 36 each.

**Symptom:** Some inserts took 0.4 to 0.9 s. None failed.

**Causes,** from a trace of every attempt:

- A client that still knew the former leader of a group was refused by its relay at once, as cut off, although that relay knew of a successor. The client left a working
  relay for a random node, which was dead in one case of three.
- 2.3 s after an election, placement moved the leadership of a group with 2,000 clients. Half of a spread route is below the rate that counts as hot.

**Fix:** A relay reports a cut only for requests that have waited 200 ms, so its look-ups can name the successor first. A group with relays keeps its leader.

**Cost:** Only range moves relieve the leader of such a group.

**Remainder:** A client does not know the zones of its contacts, and may try several dead ones in a row.

**Tests:** `RelayFormerLeaderTest.LookupPrecedesTheRefusal`, `DecisionTest.GroupWithRelaysKeepsItsLeaderUnlessThatDrains` and `HotRouteTest`.
