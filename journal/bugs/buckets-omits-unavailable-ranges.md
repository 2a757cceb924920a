# buckets-omits-unavailable-ranges: `buckets` exited with 0 and omitted the ranges of a group that was down (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** With the three nodes of one group down, it listed 48 to 53 of 57 to 61 buckets, and printed no message.

**Cause.** A page had whatever the reachable replicas reported, and no field for the rest.

**Fix.** A page has `gaps` and `overlaps`. The command prints them to standard error, and exits with 3.

**Test.** `test_bucket_listing_tiles_the_key_space_or_fails`.
