# isolated-founder-strands-group: a 35 s partition of a joining node left its new group without a quorum for good

**Found by:** an independent model-run test of the core.

**Symptom:** The founder was cut off just after the members had voted. Once it returned, the empty group waited for a "lost replica", although all disks were intact.

**Cause:** Both members deleted themselves as never started, and then fetched the founder's snapshot as if they had lost a replica. Two such voters elect nobody.

**Fix:** A tombstone at the founding position proves that the replica stored no entry, so its successor does not count as recreated. With
[verified founding replicas](lost-founder-leaves-stuck-group.md), the two members usually elect one of themselves first.

**Test:** `GroupFoundingTest.MembersThatDeletedThemselvesAsNeverStartedRejoin`.
