# owner-omits-siblings: a client learned one half of a spread tail, and missed on the other seconds later

**Found by:** `HotRouteTest.ZoneOfTheLeaderLosesPower` on another schedule, 1 of 61.

**Symptom:** One insert took 841 ms in the fourth second after the loss of a zone. None failed.

**Cause:** A new client's write reached the group that had just spread its tail. The IAM listed only that group's slots. The client's next 11 keys happened to be in them. The
twelfth was a miss, and its fetch of the route table went to two dead contacts.

**Fix:** A leader that holds only some slots of a key adds the siblings that its node knows, as a former owner does.

**Cost:** Larger IAMs for spread ranges.

**Remainder:** A group that has received slots does not know the source's remaining ones. On 1 of 201 later schedules (offset 1037), a client that had reached that group missed 2 s after the loss of the zone,
and tried dead nodes for 1.4 s, as in [k17](bug-k17-silent-zone-fails-inserts.md). That still fails the test above. A fix would add the source's descriptors to the handoff's messages, and was not built.

**Test:** `SiblingPageTest.OwnerListsTheSiblingsToWhichItHandedSlots`. `OwnerThatReceivedSlotsListsTheOtherSiblings` is the expected failure.
