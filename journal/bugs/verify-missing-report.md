# verify-missing-report: `verify` crashed its node when a replica outside the route stood in for a silent member

**Found by:** not recorded. Release 0.5.0 has the fix, but had no test for it.

**Symptom:** The node that ran `verify` crashed.

**Cause:** The command compared the number of reports with the number of members, and then dereferenced each member's report.

**Fix:** It checks that each member has reported.

**Test:** `AdminTest.VerifyWaitsForAMemberAlthoughThreeReplicasReport`, which crashes with the former condition.
