# broken-link-withholds-ranges: One broken link kept a recovered group's ranges withheld (fixed)

**Found by:** reading the confirmation of ownership, and then reproduced in simulation.

**Symptom:** After a forced recovery, the recovered ranges stayed unavailable while their leader could not reach the leader of any one other group. Nothing was lost.

**Cause:** The census is relayed around a broken link, but the request for claims was not. Its retries went to the other group's followers, which refused them.

**Fix:** A follower forwards the request to its leader and relays the reply. The leader still invalidates a planned repair and passes a barrier, so the requester sees only a slower reply, and `spec/forced_recovery.pml` stands.
A follower of 0.6.0 would answer by itself, so nothing is forwarded before `upgrade finalize`.

**Tests:** `SurvivorSelectionTest.SurvivorConfirmsItsRangesWithoutALinkToAnotherLeader` failed on all three seeds before.
