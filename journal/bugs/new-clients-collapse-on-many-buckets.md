# new-clients-collapse-on-many-buckets: New writers fail three quarters of their inserts on 325,000 buckets (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 72 to 76% of the inserts of new writers failed, in four of four runs, and none on 2,000 buckets. The failures ended after 24 s. Each client fetched 1,525 KB of sections and caused 136 forwards, against 193 KB and 4.

**Cause.** The [sections](new-writer-downloads-index.md) raise the latency beyond fixed timeouts, and then [misses multiply](slow-nodes-multiply-lookups.md). Each section and each page is requested up to three times, and after about a second, held writes are forwarded singly.

**Fix.** No fix was tried yet. The finder proposes the fixes of those two bugs, and to hold a miss while its section is pending. With TLS, spreading the start over 25 s cut 83,583 failures to 1,118.

**Test.** None, since the collapse depends on the machine's speed; its two causes have one each. It shows when 1,200 writers start together, at a sustainable rate, on 32 nodes that share three CPUs and have 325,000 buckets.
