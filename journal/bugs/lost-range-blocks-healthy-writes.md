# lost-range-blocks-healthy-writes: a write to a lost range blocked the same client's writes to healthy ranges (partly fixed)

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** While no running node could name one range's owner, a new client's write to a healthy key of the same route waited for the
first write's timeout.

**Cause:** Keys that the image lacks share a queue per route, which `GroupWriter` treated as one group. After a failure it sent only the
part with the earliest deadline.

**Fix:** A part whose owner stays unknown backs off by itself. Each route has separate queues for new, bulk and retried misses, which keep
128 requests in flight once a key has turned out unavailable. A part that has failed for 750 ms moves to a fourth queue, which sends one
request at a time. A back-off per part alone would let 10,000 such writes start tens of thousands of broadcasts a second.

**Cost:** Up to four broadcasts for each write to a lost range. Only an attempt tells a lost key from a healthy one, and that takes a node
250 ms. So the first write of a healthy key that the image lacks still waits 2 ms for each such write that is queued before it on its route.
With `image` or `broadcast` addressing, 4,000 of them spent its timeout on each of six schedules; with `index`, on none. Sending them all at once would start that many broadcasts, so this stays open.

**Test:** `LostRangeWriteTest`, with all three kinds of addressing. `LargeBurstFailsNoHealthyWrite` is the expected failure.
