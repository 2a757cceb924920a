# loaded-bucket-is-not-listed-as-busy: The busiest ranges omitted buckets that received only blocks (fixed)

**Found by** a model's reading of the code.

**Symptom.** A bucket that a sorted import was filling could be missing from `busiest_ranges` in `status`.

**Cause.** That list is made from the set of active buckets. Storing blocks raised a bucket's write rate without adding it to the set.

**Fix.** Storing blocks marks the bucket as active.

**Test.** `BlockWriteTest.LoadedBucketIsListedAsActive`.
