# late-reply-unverifies-restarted-node: A killed process's late reply unverified its successor

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A group with two healthy replicas stopped until the third returned, and `confirm-disks` refused the restarted node.

**Cause.** The leader appended a verification record for every request, and incarnations have no order. The record of the ended run superseded that of the running one.

**Fix.** A request counts only if it acknowledges the member's latest record. A run that ended before that record was appended cannot. The acknowledged index serves as the challenge, so the protocol is unchanged.

**Cost.** A restarted replica is verified only after it has received its member's previous record, which it needs anyway.

**Tests.** `VerificationTest.DelayedRequestOfAnEndedRunDoesNotSupersedeItsSuccessor`, and the mutant `DELAYED_REQUEST_IS_RECORDED` of `spec/verification_records.pml`.
