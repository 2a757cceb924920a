# large-batch-delays-others: A large HTTP batch for an unavailable range delays other large requests (open)

**Found by** a model-run review of the fix for [unavailable-range-blocks-others](unavailable-range-blocks-others.md).

**Symptom.** With `--memory-limit 256MiB`, a batch of 3 MB for a healthy range is answered only after a batch of 8 MB for a range without a quorum has timed out.

**Cause.** A batch reserves six times its body until its last mutation has an outcome. The client refuses the unsent ones early, but a sent request must wait for its timeout.

**State.** Open, and no fix was built. The reservation could shrink only by what the client has freed, and the client reports that for no single call. Shrinking it
by an estimate would let slow healthy batches exceed the memory limit, which is worse than the delay.
A smaller reservation after parsing was considered too. It would let the test's 3 MB pass, but not a second batch of 8 MB, and tiny mutations need the whole factor.

**Test.** `test_large_batch_for_an_unavailable_range_delays_no_healthy_one` is the expected failure.
