# recovery-discards-newer-learner: a forced recovery preferred a stale voter to a learner that held every write

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** 200 of 1,000 records remained, and the learner deleted its replica.

**Cause:** The command ranked a replica's role above its log position.

**Fix:** It ranks by last term and index. A replica that is no voter qualifies if its log names a voter without a replica, whose place it takes. The ranking alone was not enough: the learner's
pre-vote gives the stale voter both fences, and one lost vote then let that voter elect itself. It now needs a [nomination](old-disk-repeats-forced-recovery.md) for that.

An earlier nominee is preferred only among equal logs. Preferring it always would keep a newer replica from ever being chosen. The command cancels that nomination and asks to be repeated.

What remains: [former-member-deletes-intact-copy](former-member-deletes-intact-copy.md). For learners, see [damaged-nominee-deletes-intact-learner](damaged-nominee-deletes-intact-learner.md).

**Tests:** `SurvivorSelectionTest.LearnerWithTheNewestLogIsPreferredToAStaleVoter`, `NominationTest.StaleVoterDoesNotUseTheFencesOfANominatedLearner`; `spec/nomination.pml`.
