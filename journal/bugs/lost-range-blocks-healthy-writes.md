# lost-range-blocks-healthy-writes: a write to a lost range blocked the same client's writes to healthy ranges

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** While no running node could name one range's owner, a new client's write to a healthy key of the same route waited for the
first write's timeout.

**Cause:** Keys that the image lacks share a queue per route, which `GroupWriter` treated as one group. After a failure it sent only the
part with the earliest deadline.

**Fix:** A part whose owner stays unknown backs off by itself. Each route has separate queues for new, bulk and retried misses, which keep
128 requests in flight once a key has turned out unavailable. A part that has failed for 750 ms moves to a fourth queue, which sends one
request at a time. A back-off per part alone would let 10,000 such writes start tens of thousands of broadcasts a second.

Only an attempt tells a lost key from a healthy one, and that takes a node 250 ms. So a healthy key still waited 2 ms for each lost write before it, and with `image` or `broadcast` addressing
4,000 of them spent its timeout on each of six schedules. The keys of a lost range are adjacent, so every few requests now take the lowest or the highest queued key instead of the oldest.
The first version did so from the first refusal on, and two of six tests took over 3 s: the write went to a dead seed, and only the oldest request is watched for a stall. It now waits for a contact that has just answered.
An owner look-up of those two keys was rejected, since a client with `broadcast` addressing keeps no answer.

**Cost:** Up to four broadcasts for each write to a lost range. A healthy key between two lost ranges of one route still waits for its turn.

**Test:** `LostRangeWriteTest`, with all three kinds of addressing. `LargeBurstFailsNoHealthyWrite` took at most 1.0 s on each of twelve schedules.
