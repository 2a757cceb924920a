# idle-host-slows-disk-timeouts: In an idle cluster, a member with a failing disk was replaced six times too late (fixed)

**Found by** a model-run search for counters that advance once per handled tick, and then reproduced in a simulated group.

**Symptom.** After 60 s with an impaired follower, the leader of an idle group reported a stall of 13 s. That time is compared with `replace-after`.
A node that had lost a replica to a disk fault was also still reported as faulty, and so chosen last as a new member, after the documented ten minutes.

**Cause.** `MemberTracker` and `DiskHealth` count their calls, and an idle host [skips](../idle-cost.md) five of six ticks. An impaired follower with the whole log answers like any idle one.
By reading, the detection of a failing checkpoint took 7.5 s instead of 1.25 s for the same reason.

**Fix.** A host is not idle while one of these timeouts runs. The other counters of that kind advance only in states that already prevent skipping.

**Test.** `ImpairedIdleMemberTest`.
