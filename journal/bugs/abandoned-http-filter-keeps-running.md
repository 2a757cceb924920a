# abandoned-http-filter-keeps-running: An HTTP filter ran to the end of its range after its caller had disconnected (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** After 900 abandoned searches of six million records, another caller's count got 503 after 30 s.

**Cause.** Only the eviction of a connection stopped its read, and progress renews a scan's timeout.

**Fix.** A read that has run for 5 s stops once its caller has closed its side.

**Alternatives.** An interim `100 Continue` would tell a closed socket from a half-closed one, but HTTP/1.0 has none, and scripts that read a socket would see it.

**Cost.** A caller that half-closes its connection gets 503 for a read of over 5 s.

**Test.** `test_read_stops_once_its_caller_has_closed_its_side`.
