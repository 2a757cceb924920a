# twice-confirmed-old-disk-discards-new-writes: A machine from before a wrong `confirm-disks` could be elected, and displace the writes since (narrowed)

**Found by** a model-run reading of [an earlier fix](repeated-generation-reuses-terms.md), and then reproduced in a Raft test.

**Symptom.** A and C were confirmed twice. A then ran on a disk from before both, and was wrongly confirmed with B. After another reboot C returned and was elected, and its log lacked their write.

**Cause.** The third command started generation 1 again, and C's log ended in generation 2.

**Failed attempt.** An authorized term contains the time of its command, so a verified voter refused a candidate whose higher generation was authorized earlier than its own. That was undone.
With verified voters, the test kept the write without the rule too. With the rule and a cut between A and B, the test never ended, probably because each side took its log for the newer one and answered every pre-vote with its own.

**Not built.** Unverified voters could refuse too, but two correct commands under a clock that was set back would then stop the group.

**Fix.** The command's generation is at least the number of days since 2026. It thus outranks the forgotten ones of earlier days, unless there were more of those than days since. The command raises the term that it sends, so nodes of 0.7.0 follow it.
Hours would use up the 16 bits of a generation in seven years.

**What remains.** All three commands on one day. A and B then have the state of a first confirmation, and only a finer time could outrank C.

**Tests.** `ForgottenConfirmationsTest`. `AuthorizationTest.VoterFromTwoForgottenAuthorizationsIsNotElected` is the expected failure.
