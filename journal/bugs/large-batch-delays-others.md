# large-batch-delays-others: A large HTTP batch for an unavailable range delayed other large requests

**Found by** a model-run review of the fix for [unavailable-range-blocks-others](unavailable-range-blocks-others.md).

**Symptom.** With `--memory-limit 256MiB`, a batch of 3 MB for a healthy range was answered only after a batch of 8 MB for a range without a quorum had timed out.

**Cause.** A batch reserved six times its body until its last mutation had an outcome. The client refuses the unsent ones early, but a sent request must wait for its timeout.

**Fix.** The client does not report the memory of single calls, but its total bounds each of them. While a request waits for memory, the others shrink their reservations to that bound.
The waiting request holds back later large ones, so healthy writes drain, and the total falls to what is stuck. An estimate was rejected, since slow healthy batches could then exceed the memory limit.

**Cost.** While others wait, writes for unavailable ranges keep a 32nd of the budget instead of a 16th, so that two bodies of 8 MiB fit.

**Test.** `test_large_batch_for_an_unavailable_range_delays_no_healthy_one`, now with two batches of 8 MB.
