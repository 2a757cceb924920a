# slow-link-reads-fail: on a slow client link, duplicate requests make reads fail

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** At 2 Mbit/s, 7 of 8 sequential scans that need 1.1 s of their 5 s ended as `unavailable`, each after several times its bytes.

**Cause:** Only a complete reply counts as progress, so one that is still arriving is hedged and retried. Nothing cancels the copies, which
share the link.

**Open.** Intended fix: do not hedge or retry a request while its connection is transferring bytes.

**Test:** `ClientReachabilityTest.ScansThatNeedAQuarterOfTheirTimeoutOnASlowLinkSucceed` is the expected failure.
