# late-scan-blames-cluster: a scan that the read budget admitted late ended as `unavailable` in a healthy cluster

**Found by:** `test_asyncio_burst_of_large_scans_is_bounded_in_memory_and_time`, which failed in 6 of 12 runs on a loaded machine, and fails
with 0.5.0 too.

**Symptom:** A few of 1,000 concurrent scans failed with "no reply", after 2.9 s of their 3 s in the client's own queue.

**Cause:** A timeout counted as `overloaded` only if the scan was waiting for the budget at that moment, with no request pending.

**Fix:** It also counts if the scan has waited in the client for over half of its timeout. A scan that starts late can still be wasted work,
since its duration is unknown.

**Test:** `ReadBudgetTest.ScanThatIsAdmittedTooLateIsOverloaded`.
