# slow-link-reads-fail: on a slow client link, duplicate requests made reads fail

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** At 2 Mbit/s, 7 of 8 sequential scans that need 1.1 s of their 5 s ended as `unavailable`, each after several times its bytes.
A large write was resent while it was still being sent.

**Cause:** Only a complete reply counted as progress, so one that was still arriving was hedged and retried. Nothing cancels the copies, which
share the link.

**Fix:** A read is not repeated while its connection receives a frame, nor a write while its connection has a moving backlog. The wait ends
with a quarter of the timeout left, since the slow link may be the node's. A client that has received a large reply at over 100 Mbit/s hedges
as before, until a hedge is itself slow to arrive.

**Cost:** A client that has not seen such a reply waits for a node with a slow link, up to three quarters of the timeout, where it used to hedge
after 10 ms.

**Test:** `SlowLinkTest`.
