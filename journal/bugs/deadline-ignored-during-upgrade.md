# deadline-ignored-during-upgrade: An HTTP put overwrote a later write despite its `deadline` (fixed)

**Found by** an independent model-run test of the rolling upgrade, on real processes.

**Symptom.** A node of 0.7.0 took a put with a deadline of 0.3 s while it was cut off from a leader of 0.6.0. Another client then wrote the key.
When the link returned, the first put replaced that value, in 5 of 5 attempts.

**Cause.** A leader of 0.6.0 ignores the deadline of a request, and the node accepted the parameter whatever the cluster version.

**Fix.** The parameter gets 400 until the upgrade is finalized, as it does from a node of 0.6.0. A node that has not joined answers 503, since it does not know the version.
Checking each leader's release instead would not hold: the request may be forwarded, and any node can go back.

**Tests.** `test_http_deadline_is_refused_while_a_leader_could_ignore_it` and `test_http_deadline_can_be_retried_on_a_node_that_has_not_joined`.
