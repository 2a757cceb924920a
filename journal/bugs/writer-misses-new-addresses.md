# writer-misses-new-addresses: a busy writer never learns its followers' new addresses

**Found by:** an independent model-run test of client histories under faults.

**Symptom:** Two followers restarted at new addresses, and then the leader was killed. A client that only wrote knew no running address, and
all its writes failed.

**Cause:** A write reply carries a route only if the bucket's epoch differs or the write was misdirected. An address change causes neither.

**Fix:** Once a second, a write carries a hash of its route's ids and addresses. The leader replies with the route if its own differs. That also
covers replaced members. It costs 10 bytes and one route look-up per client and second. A client that writes to many groups checks one at a time.

**Test:** `ClientReachabilityTest.BusyWriterLearnsTheNewAddressesOfFollowers`.
