# dispatcher-scans-stay-forwarded: With 320,000 buckets, 4% of a running dispatcher's scans are forwarded (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 3.6 and 4.6% of a client's scans 351 to 950 were forwarded without any write or handoff; the target is 1%. It took about 3,000 scans to reach 0.3%. Of 32,000 gets of history, 93% were forwarded.

**Cause.** A section is fetched only after a scan in it has missed, so each client pays one forwarded scan for each of 140 sections, and the small ones come late. `Get` never fetches a section.

**Fix.** No fix was tried yet. The finder proposes that a reader which has missed in several sections prefetch the others at a bounded rate.

**Test.** None. Two with 17,000 buckets were tried: on six nodes with the default placement the nodes forwarded only 2 or 3 requests for 200 scans, and with `scatter` the continuing handoffs cause forwards of their own. It shows on 30 idle nodes with 320,000 buckets, when each client makes 950 scans of routes that it chooses by popularity.
