# lost-range-blocks-healthy-writes: a write to a lost range blocks the same client's writes to healthy ranges

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** While no running node could name one range's owner, a new client's write to a healthy key of the same route waited for the
first write's timeout.

**Cause:** Keys that the image lacks share a queue per route, which `GroupWriter` treats as one group. After a failure it sends only the
part with the earliest deadline.

**Open.** Intended fix: in such a queue, back off per part instead of recording a failure of the whole queue.

**Test:** `SharedResourceTest.WriteToALostRangeDelaysNoWriteToAHealthyOne` is the expected failure.
