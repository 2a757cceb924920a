# twice-confirmed-old-disk-discards-new-writes: A machine from before a wrong `confirm-disks` could be elected, and displace the writes since (narrowed)

**Found by** a model-run reading of [an earlier fix](repeated-generation-reuses-terms.md), and then reproduced in a Raft test.

**Symptom.** A and C were confirmed twice. A then ran on a disk from before both, and was wrongly confirmed with B. When C returned, A and B elected it, and their writes survived only in retained copies.

**Cause.** The third command started generation 1 again, and C's log ended in generation 2.

**Fix.** An authorized term contains the time of its command. A verified voter refuses a candidate whose higher generation was authorized earlier than its own. Only the refusal uses the clock, so a wrong clock can delay an election but elect no outdated log.

**What remains.** If A and B reboot again before they have met C, they are unverified and vote for it. Refusing then too would stop a group for good after two correct commands under a clock that was set back.

**Test.** `ForgottenAuthorizationTest`, of which `RebootedVotersDoNotElectTheAbsentOne` is the expected failure.
