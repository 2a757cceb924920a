# writer-misses-new-addresses: a busy writer never learns its followers' new addresses

**Found by:** an independent model-run test of client histories under faults.

**Symptom:** Two followers restarted at new addresses, and then the leader was killed. A client that only wrote knew no running address, and
all its writes failed.

**Cause:** A write reply carries a route only if the bucket's epoch differs or the write was misdirected. An address change causes neither.

**Open.** Intended fix: send a hash of the route's ids and addresses with each write, and return the route if it differs. A version that sent the hash
once a second passed this test and the reproduction on real nodes. It was left out because it changed the schedule of
`HotRouteThatChangesEvery20SecondsIsSpreadOnlyOnItsFirstTurn`, which then failed as it does on some other schedules.

**Test:** `ClientReachabilityTest.BusyWriterLearnsTheNewAddressesOfFollowers` is the expected failure.
