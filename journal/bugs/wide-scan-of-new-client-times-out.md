# wide-scan-of-new-client-times-out: A new client's scan of thousands of buckets can exceed its timeout (open)

**Found by** a model-run [audit](../audit.md), twice, on a machine without an idle CPU.

**Symptom.** A new client's `Scan` of about 6,000 buckets ended as `unavailable` after its 5 s, in a healthy cluster.

**Cause.** `Scan` has one timeout for the whole result, and a new client needs many sequential round trips. Its whole scan counted as one miss, so it never fetched the index, and learned the owners from replies.
With prompt nodes, 90 MB in 9,000 to 11,000 buckets take 0.1 to 0.5 s. With a round trip of 100 ms, two of three such scans timed out on a busy machine. A warm client needed 2.5 to 3.7 s.

**Narrowed.** From its fourth request on, each miss of a scan without a limit counts, so the client fetches the index meanwhile. On 12 simulated nodes a new client now takes 18 round trips instead of 31, and a warm one takes 1.
Three real scans at 100 ms then took 3.7 to 4.6 s. Three before any of these changes had taken 3.7 to 4.5 s, so real processes show no gain.

**What remains.** The first misses are sequential, and the scan does not wait for the index, so it keeps sending misses of three or more round trips each. Holding them back was not tried.

**Test.** `SlowScanTest.WideScanOfANewClientFetchesTheIndex` expects the fetch, and has the expected failure.
