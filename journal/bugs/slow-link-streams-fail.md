# slow-link-streams-fail: a large stream or a backup timed out on links of a few Mbit/s (partly fixed)

**Found by:** an independent model-run test of backups. It remained after the fix of [slow-link-reads-fail](slow-link-reads-fail.md).

**Symptom:** With each node's link at 3 Mbit/s, a backup of 30 MB ended as `unavailable` after its first 40 records.

**Cause:** A stream requested up to 32 MiB at once, whatever the link's rate. The replies share the link, so the one that it needed next did not arrive within a timeout.

**Fix:** A client's streams share a `TransferWindow`, which limits their requested bytes to what has arrived in a quarter of the timeout. It starts at 256 KiB.
A test of that fix found that rare values of 500 kB still failed streams. A request now counts as the largest recent reply that exceeded its request, at first 512 KiB, and keeps counting after a hedge.

On real processes with 1 Mbit/s per node, a backup of 9 MB failed in both layouts before, and now completes. The first report's link was itself broken: its queue of 37 KB
dropped the kernel's 64 KB segments, and plain TCP took 9 s for 220 KB. A backup still fails on that link.

**Cost:** A client's first stream needs about four more round trips to reach its full rate. A stream over many nearly empty buckets may stay at one to four requests at a time if a
round trip is slow.

**An abrupt slowdown.** This file once said that `ScanEnd::resume` continues such a stream. Writing the expected failure showed otherwise: after a drop to 1 or 2 Mbit/s, 150 resumed streams in a row
delivered nothing. Only a reply to a running stream shrank the window, so each new stream requested more than the link carried in its timeout. A timeout now resets the window to 64 KiB.
A reset to the initial 256 KiB was tried first and did not help, since four requests with their retries still exceed that link. Other streams of the client regain their rate in a few round trips:
one of 24 MB took 29 ms of simulated time beside 23 streams that timed out.

**Remainder:** The replies that were requested before the slowdown, up to 32 MiB, cannot be withdrawn and precede all later ones on their connections. For 24 MB, about 30 attempts in a row failed at 1 Mbit/s,
1 to 6 at 3 Mbit/s, and none at 10 Mbit/s. Closing the connections would discard those replies, but would also break the client's unanswered writes, so that was not built.

**Test:** `SlowStreamTest`, `SlowLinkTest.StreamOfSmallAndLargeValuesSucceeds`, `LinkSlowdownTest.ResumedStreamSucceedsOnceTheEarlierRepliesHaveArrived`.
`LinkSlowdownTest.StreamSucceeds` is the expected failure.
