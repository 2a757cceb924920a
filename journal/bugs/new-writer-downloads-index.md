# new-writer-downloads-index: A new writer of 20 routes downloads 619 KB of index to find 3 KB of descriptors

**Found by** an independent model-run test of 0.7.0.

**Symptom.** On 320,000 buckets, a new writer of 20 routes fetched 619 KB in 16 sections, and one of 100 routes 1,950 KB. On 39 buckets each fetched 7 KB.

**Cause.** The third miss and each later one fetch a whole section of about 32 pages. Packing joins neighbors only at equal epochs: 251,091 buckets had 260 runs of one owner, but 89,636 of one owner and epoch.

**Fix.** A client asks its contact for the chunks of its missed keys, from [summaries](../index-summaries.md) that join neighbors by owner. The same writer now receives 20 KB in 2.5 requests, and 23 KB in 13 after 136,000 scattered handoffs.

**Cost.** Each handoff causes three reports and six page fetches. A node keeps up to 16 MiB of copies for a minute after a client's request. The first write to a bucket gets an IAM.
A client of 0.7.0, and any client before `upgrade finalize`, still fetches sections.

**Test.** `test_new_writer_fetches_few_index_bytes`, and `ColdWriterTest` for a scattered layout. `SummaryTest` is the property test, and `summary_fuzzer` the fuzzer.
