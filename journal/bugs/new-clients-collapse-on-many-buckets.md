# new-clients-collapse-on-many-buckets: New writers fail three quarters of their inserts on 325,000 buckets (partly fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 72 to 76% of the inserts of new writers failed, in four of four runs, and none on 2,000 buckets. The failures ended after 24 s. Each client fetched 1,525 KB of sections and caused 136 forwards, against 193 KB and 4.

**Cause.** The [sections](new-writer-downloads-index.md) raise the latency beyond fixed timeouts, and then [misses multiply](slow-nodes-multiply-lookups.md). Each section and each page is requested up to three times, and after about a second, held writes are forwarded singly.

**Fix.** Both causes are fixed: [summaries](../index-summaries.md) replace the sections, and timeouts follow the round trips. 2,400 writers now fail none at 10,000 or 14,000 inserts a second, with 21 KB and under five forwards each.

**Still open.** After 130,000 scattered handoffs, 0 to 16% failed in six runs. With TLS, 19 to 58% failed, and 17% on 2,000 buckets. [The design's entry](../index-summaries.md#what-remains) has what stands in the way.

**Test.** None, since the collapse depends on the machine's speed; its two causes have one each. It shows when 2,400 writers start together on 32 nodes that share three CPUs and have 325,000 buckets.
