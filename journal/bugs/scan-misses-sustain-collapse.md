# scan-misses-sustain-collapse: After a pause of 3 s, most scans fail for over a minute at a load that succeeded before it

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Twenty seconds after a pause of 3 s, 65 to 95% of the scans failed, in three of three runs. The only long run recovered after 90 s. One had 625,888 forwards and 20,465 broadcasts for 34,000 scans, against 21,399 and 4 without the pause.

**Cause.** A [slow miss](slow-nodes-multiply-lookups.md) costs about five requests and 20 forwards, which keeps the nodes slow. A client fetches a section only after a successful reply, so failing clients keep missing. A forward that its sender has abandoned is still executed, with a new timeout at each hop.

**Fix.** [Timers follow the round trip](../round-trip-timeouts.md), and no hop forwards or executes an expired read. A client also fetches the index when it sends the miss.

1,500 clients scanned 300,000 buckets for 40 s, on 32 nodes with three CPUs, which were paused from second 12 to 15. One run each:

| | Scans a second | Failed | Forwards; broadcasts |
|---|---|---|---|
| Before | 900 | 73% in the last 10 s | 661,031; 15,695 |
| Timers and expiry alone | 900 to 1,764 | Under 0.5% in the last 10 s of the last run; the other seconds were not recorded | |
| With the early fetch and index summaries | 900; 1,260; 1,764 | None | 26,195; 29,338; 31,333, and no broadcast |

Refusing misses on a saturated loop, which the finder also proposed, was not needed.

**Tests.** The collapse depends on the machine's speed. `SlowClusterTest` and `SlowForwardTest` cover its causes.
