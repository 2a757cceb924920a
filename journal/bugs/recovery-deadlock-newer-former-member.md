# recovery-deadlock-newer-former-member: a forced recovery never ended although two replicas ran

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** The command exited with 0 three times, and the range stayed unavailable.

**Cause:** It nominated a stale voter, which needed the vote of a former member with a newer log.

**Fix:** It [nominates the newest log](recovery-discards-newer-learner.md) in any role.

**Test:** `SurvivorSelectionTest.FormerMemberWithTheNewestLogIsPreferredToAStaleVoter`.
