# existing-buckets-exceed-memory: A node keeps more buckets than its memory allows if they exist already (open)

**Found by** a model-run review of the fix for [small-buckets-memory](small-buckets-memory.md).

**Symptom.** A node that restarts with far less memory, or joins groups of larger nodes, holds all of their buckets and exceeds its budget for them.

**Cause.** The budget only stops further splits. Merges follow `bucket-capacity`.

**State.** Open, and no fix was built. A replica needs every bucket of its group, and must open them before any merge can apply. Raising `bucket-capacity` first avoids it.
Merging for a small member was considered and not attempted: it comes after the peak at start-up, and one small node would then change the buckets of all its groups.

**Test.** `SmallNodeTest.ExistingBucketsFitItsMemory` is the expected failure.
