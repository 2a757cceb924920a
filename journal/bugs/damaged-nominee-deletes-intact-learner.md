# damaged-nominee-deletes-intact-learner: a forced recovery replaced a learner's intact copy with the nominee's damaged one

**Found by:** an independent model-run test of forced recovery.

**Symptom:** Two members were lost while a learner had its snapshot but was not yet promoted. The third had the longer log and one flipped bit. After its
election the learner deleted its replica, was added again and received the damaged snapshot. The block was then unreadable on all three replicas.

**Cause:** Every new leader removed the learners that it inherited, and a sole unfenced voter commits that alone. Nothing verifies a nominee's files first.

**Fix:** A leader with fewer than two unfenced voters adopts an inherited, unfenced learner as its attempt to replace a fenced voter
(`MemberReplacer::AdoptInheritedLearner`). The learner stays a member, so it is a repair source. The leader adopts only before its first attempt of a term, so a stalled or
departing learner is still removed. The swap waits until the learner stores an entry of the leader's term, which outdates any removal that the leader's log lacks.
`spec/nomination.pml` is unchanged: its replacement step already admits any living node that is no voter, and it models neither damage nor the removal of learners.

**Cost:** An inherited learner that is down delays the rebuild by the 5 s stall timeout. A learner that is removed for a stall or a departure
becomes a [former member](former-member-deletes-intact-copy.md).

**Test:** `DamagedNomineeTest.IsRepairedFromItsLearner`.
