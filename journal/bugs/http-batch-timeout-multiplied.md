# http-batch-timeout-multiplied: An HTTP batch went on after a slice had timed out, and could reorder a key

**Found by** an independent model-run test of client histories under faults.

**Symptom.** With two of three nodes paused, a batch of 140,000 inserts took 25 s. A later slice also sent a key whose earlier mutation had
ended as `outcome_unknown`, so the earlier one could apply last.

**Cause.** Each slice of 32,768 mutations was a separate call of the client, with its own timeout and its own ordering.

**Fix.** Once a slice has an `unavailable` or `outcome_unknown` mutation, or has taken the whole timeout, the remaining slices fail as
`unavailable` without being sent. One deadline for all slices was rejected, because it would fail a large batch that makes progress.

**Cost.** Later mutations of healthy ranges are refused too.

**Test.** `test_batch_sends_no_slice_after_one_has_timed_out`.
