# small-buckets-memory: bucket metadata was outside the memory budget

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** `config set bucket-capacity 4KiB` on 300 MB of records took every node with a limit of 256 MiB to 490 MiB. A bucket costs about
3.5 KiB, or 30 KiB with 1 KiB keys.

**Cause:** `NodeOptions::SetBufferMemory` budgeted no bucket metadata, and the splitter had no limit on the number of buckets.

**Fix:** `BucketMemory` estimates the memory of all of a node's buckets. Beyond half of their budget, the size at which its leaders split doubles
with each 1/64 of the budget. A plain stop was rejected, because the tail bucket would then grow without bound. The same case now peaks at
132 MiB with 5,500 buckets.

At first a leader went by its own node, which left a follower with less memory unprotected. Each node now gossips its budget and its use, and a leader
takes the largest size of any member. It adds its own node's growth of the last three seconds to their reports: without that, a burst of splits took a
follower to three times its budget before its report arrived.

**Cost:** Buckets can exceed `bucket-capacity`. A load sample has about 10 more bytes. [Existing buckets](existing-buckets-exceed-memory.md) are not merged.

**Tests:** `SharedResourceTest.BucketsBecomeLargerOnceTheyTakeHalfOfTheirMemory`, `SmallNodeTest.LeadersSplitNoMoreBucketsThanItHolds` and `test_smallest_bucket_capacity_stays_within_the_limit`.
