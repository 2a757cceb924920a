# old-write-blocks-group: One old write blocked all of a client's later writes to its group

**Found by** an independent model-run test of the C++ and Python clients.

**Symptom.** After an outage of 130 s, a client with a timeout of an hour resent one insert for ever, and sent no other write to that group.

**Cause.** The group refuses a mutation below its deduplication floor as `unavailable`. The client retried that, but must keep the first-send
time of an unanswered mutation. It stayed at the front of the queue, and each refusal counted as a failure of the group.

**Fix.** Such a refusal carries the group's time. If that is later than the first-send time of an unanswered part that had the request to
itself, the part ends as `outcome_unknown`. Giving it a new time was rejected, because it could then apply twice.

**Test.** `WriteBlockingTest.WriteThatIsTooOldToRetryEndsAsOutcomeUnknown`.
