# evicted-retirement-revives-group: A machine that returned after 4,096 later tombstones revived retired groups

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `status` stayed critical with six groups that waited for removed nodes, and `verify`, `compact` and the removal of the machine failed.

**Cause.** Gossip had evicted the retirements, which shared one limit with merged index pages. The stale replicas published their routes, and no remaining node had held those groups.

**Fix.** From cluster version 0.8 on, the retirement in a group's members entry is never evicted. Earlier, a node of 0.7.0 would drop what the others keep, and their tables would never agree.

**Limit.** A retirement that was evicted before `upgrade finalize` does not return. A forced recovery clears such a group.

**Cost.** About 35 bytes in each saved view for every group that has ever retired. That grows with the departed event loops, whose entries are permanent too.

**Tests.** `MembershipTest.RetirementOutlivesTheEvictionOfOtherTombstones`, and the simulator profile `aged`.
