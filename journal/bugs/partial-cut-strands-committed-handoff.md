# partial-cut-strands-committed-handoff: A moved range had no owner while the source's leader was partly cut off

**Found by** an independent model-run test of 0.7.0.

**Symptom.** During handoffs, one of six nodes lost its links to all nodes but one. Acknowledged keys were unreadable for about 30 s, until its lease ended.

**Cause.** Only the source's leader delivered the decision, and only to the target's members. It reached none of them, but kept leading through one follower.

**Fix.** After 400 ms without success, it also sends the decision to its own followers. Any node that cannot apply a decision passes it on once, to the target's members. The source still needs its own reply to finish the handoff, which delays no request.
Letting the target ask was rejected, since that needs a new message and a timer for each prepared handoff. Followers of 0.7.0 ignore the message.

**Cost.** Up to eight small messages every 400 ms for a handoff whose target does not answer.

**Test.** `HandoffLinkTest.RangeIsServedWhileTheSourceLeaderReachesOnlyOneFollower`.
