# wide-scans-fail-healthy-reads: Scans that span a lost and a healthy range made reads of the healthy one fail

**Found by** an independent model-run test of the fix for [abandoned-reads-refuse-others](abandoned-reads-refuse-others.md).

**Symptom.** With thousands of such scans pending, 1.5 to 3% of the gets of healthy ranges ended as `overloaded`.

**Cause.** Beyond the node's limit a scan counted against each of its groups until the last barrier ended, so it kept the healthy groups' executions too.

**Fix.** It stops counting against a group whose barrier has ended while another is pending.

**Test.** `SharedResourceTest.ScansThatAlsoWaitForALostRangeFailNoHealthyRead`.
