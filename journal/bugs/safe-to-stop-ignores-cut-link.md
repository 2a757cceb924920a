# safe-to-stop-ignores-cut-link: `safe-to-stop` approved a leader whose followers could not reach each other

**Found by** an independent model-run test of the operator's commands.

**Symptom.** In a cluster of 12 with one cut link, the command agreed, and the group could then elect no leader.

**Cause.** Followers exchange no message while their leader runs, so no report showed that link.

**Fix.** Each of the two remaining members must relay a report of the other.

**Cost.** One more round of calls, and up to 3 s before a refusal.

**Test.** `NodeCommandsTest.LeaderIsNotSafeToStopWhileItsFollowersCannotReachEachOther`.
