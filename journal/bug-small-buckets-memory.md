# small-buckets-memory: bucket metadata is outside the memory budget

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** `config set bucket-capacity 4KiB` on 300 MB of records took every node with a limit of 256 MiB to 490 MiB. A bucket costs about
3.5 KiB, or 30 KiB with 1 KiB keys.

**Cause:** `NodeOptions::SetBufferMemory` budgets no bucket metadata, and the splitter has no limit on the number of buckets.

**Open.** Intended fix: stop splitting, and list a problem in `status`, once a node's buckets take their share of the budget.

**Test:** `test_smallest_bucket_capacity_stays_within_the_limit` is the expected failure.
