# corruption-report-ignored: nodes ignored a client's report of a damaged block

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** Dozens of scans received a damaged block and retried elsewhere. The node logged and repaired nothing.

**Cause:** Only the mock cluster of the client's tests had a handler for `kReportCorruption`.

**Fix:** The replica verifies the reported range, at most once in ten seconds, and is repaired if it finds damage.

**Test:** `CorruptionReportTest.DamageThatOnlyAClientSeesIsRepaired`.
