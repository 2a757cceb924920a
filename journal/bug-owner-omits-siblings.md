# owner-omits-siblings: a client learned one half of a spread tail, and missed on the other seconds later

**Found by:** `HotRouteTest.ZoneOfTheLeaderLosesPower` on another schedule, 1 of 61.

**Symptom:** One insert took 841 ms in the fourth second after the loss of a zone. None failed.

**Cause:** A new client's write reached the group that had just spread its tail. The IAM listed only that group's slots. The client's next 11 keys happened to be in them. The
twelfth was a miss, and its fetch of the route table went to two dead contacts.

**Fix:** A leader that holds only some slots of a key adds the siblings that its node knows, as a former owner does.

**Cost:** Larger IAMs for spread ranges.

**Remainder:** A group that has received slots may not know the other siblings. A client's first request to a dead node always costs a hedge delay, however late it comes.

**Test:** `SiblingPageTest.OwnerListsTheSiblingsToWhichItHandedSlots`.
