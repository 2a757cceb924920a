# buckets-listing-skips-moving-range: `buckets` could omit or repeat a range that was moving (fixed)

**Found by** an independent model-run review of 0.7.0.

**Symptom.** During an import with `scatter`, 0.7.0 printed a listing that did not tile the key space, with exit status 0, in 3 of 3 runs of the test.

**Cause.** The groups are listed at different moments, so a handoff can fall between two of them.

**Fix.** The node lists the gaps and overlaps of a page again, up to five times within two seconds. What remains is [reported](buckets-omits-unavailable-ranges.md). Under the same import, 200 of 200 listings were then complete. A bucket that merges between two pages is reported as an overlap.

**Alternatives.** Listing the whole page again would not converge in a cluster in which some range always moves.

**Test.** `test_bucket_listing_tiles_the_key_space_or_fails`.
