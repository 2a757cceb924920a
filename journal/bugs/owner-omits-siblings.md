# owner-omits-siblings: a client learned one half of a spread tail, and missed on the other seconds later

**Found by:** `HotRouteTest.ZoneOfTheLeaderLosesPower` on another schedule, 1 of 61.

**Symptom:** One insert took 841 ms in the fourth second after the loss of a zone. None failed.

**Cause:** A new client's write reached the group that had just spread its tail. The IAM listed only that group's slots. The client's next 11 keys happened to be in them. The
twelfth was a miss, and its fetch of the route table went to two dead contacts.

**Fix:** A leader that holds only some slots of a key adds the siblings that its node knows, as a former owner does.

**Cost:** Larger IAMs for spread ranges.

**Second cause:** A group that had received slots did not know the source's remaining ones. On 1 of 300 later schedules (offset 1037), a client that had reached that group missed 2 s after the loss of the zone,
and tried dead nodes for 1.4 s, as in [k17](k17-silent-zone-fails-inserts.md). The source also forgot its own handoffs after 10 s.

**Second fix:** After each handoff of a spread range, the source's leader sends all siblings that it knows to their leaders, which relay them to their followers (`SiblingDirectory`).
The earlier plan, descriptors in the handoff's messages, would have told a target only of the siblings before it. The entries are kept apart from the hints that route
requests, so a stale one costs a client one forward and misdirects no node. They are in memory only: a replica that has restarted or joined since knows none until the next handoff.
[other-schedules](../other-schedules.md#the-last-two) has the failure rates.

**Tests:** `SiblingPageTest.OwnerListsTheSiblingsToWhichItHandedSlots`, `OwnerThatReceivedSlotsListsTheOtherSiblings`, `OwnersListTheSiblingsLongAfterTheHandoffs` and `NewLeadersListTheSiblings`.
