# time-zone-memory-leak: Each distinct `time_zone` of an HTTP scan stayed in memory

**Found by** an independent model-run test of HTTP, TLS and monitoring.

**Symptom.** 25,000 refused requests with different long names raised a node from 17 to 411 MiB.

**Cause.** `absl::LoadTimeZone` retains every name, also one that fails to load or is another spelling of a valid one.

**Fix.** It is called only for a name of at most 64 bytes, without an empty path component, whose file is in the zone directory.

**Test.** `TimeParsingTest` refuses `Europe//Oslo`. Only the reproduction on a real node measures the memory.
