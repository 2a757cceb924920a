# scan-misses-sustain-collapse: After a pause of 3 s, most scans fail for over a minute at a load that succeeded before it (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Twenty seconds after a pause of 3 s, 65 to 95% of the scans failed, in three of three runs. The only long run recovered after 90 s. One had 625,888 forwards and 20,465 broadcasts for 34,000 scans, against 21,399 and 4 without the pause.

**Cause.** A [slow miss](slow-nodes-multiply-lookups.md) costs about five requests and 20 forwards, which keeps the nodes slow. A client fetches a section only after a successful reply, so failing clients keep missing. A forward that its sender has abandoned is still executed, with a new timeout at each hop.

**Fix.** No fix was tried yet. The finder proposes to fetch the section at the miss, to drop expired forwards, and to refuse misses while the loop is saturated.

**Test.** None, since the collapse depends on the machine's speed. It shows when 1,500 clients make 900 scans a second on 300,000 buckets, and the 32 nodes, which keep three CPUs 75% busy, are paused for 3 s.
