# new-writer-downloads-index: A new writer of 20 routes downloads 619 KB of index to find 3 KB of descriptors (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** On 320,000 buckets, a new writer of 20 routes fetched 619 KB in 16 sections, and one of 100 routes 1,950 KB. On 39 buckets each fetched 7 KB.

**Cause.** The third miss and each later one fetch a whole section of about 32 pages. Packing joins neighbors only at equal epochs: 251,091 buckets had 260 runs of one owner, but 89,636 of one owner and epoch.

**Fix.** No fix was tried yet. The finder proposes to join neighbors by owner, and to fetch a section only after several misses in it.

**Test.** `test_new_writer_fetches_few_index_bytes` is the expected failure.
