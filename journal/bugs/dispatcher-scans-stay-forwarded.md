# dispatcher-scans-stay-forwarded: With 320,000 buckets, 4% of a running dispatcher's scans are forwarded

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 3.6 and 4.6% of a client's scans 351 to 950 were forwarded without any write or handoff; the target is 1%. It took about 3,000 scans to reach 0.3%. Of 32,000 gets of history, 93% were forwarded.

**Cause.** A section is fetched only after a scan in it has missed, so each client pays one forwarded scan for each of 140 sections, and the small ones come late. `Get` never fetches a section.

**Fix.** A reader fetches all [summaries](../index-summaries.md) once its misses have cost as much, which is at its third miss after a bulk load. Gets count as misses, and a miss counts when it is sent.
Of scans 351 to 950, 0.00% were forwarded, and 0.06% after 136,000 scattered handoffs. Four clients' 32,000 gets of history caused 46 forwards.

**Cost.** A reader receives 31 KB instead of 4.8 MB, but 7.2 MB on that scattered layout. A client of gets now fetches the route table at its third miss.

**Test.** `ColdWriterTest`: after 50 gets of history in 2,500 scattered buckets, none of 300 is forwarded.
