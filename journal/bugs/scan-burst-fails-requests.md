# scan-burst-fails-requests: A client's burst of large scans failed its small ones before their timeout (narrowed)

**Found by** a model-run test of [the overload cases](../overload-cases.md).

**Symptom.** One client starts 300 small scans a second, and a burst of 600 scans of four 1 MiB values. With five CPUs, 64 of the burst failed within 150 ms. With a seventh of one CPU, 167 of 3,000 small scans failed after about 250 ms.

**Cause.** A node lets 256 reads of a connection wait while that client takes its earlier replies, but a client with the default budget has up to 1,024 pending. The refusals emptied its retry budget, and a refusal then ends a scan.
Each request reserved 64 KiB, although its reply had 1 MiB.

**Fix.** A connection may have 1,024 reads waiting while the node has no more in all, and otherwise 256. [Requests reserve the size of recent large replies](b5-round-exceeds-read-budget.md).
In one run each, all scans then succeeded with five CPUs, and none failed early with a seventh of one. There, 97 small scans still ended as `overloaded` at their timeout.

**What remains.** A client cannot know that a scan is large before its first reply, so small scans queue behind the first replies of a burst of large values.
A burst of 1,500 scans of 50,000 records, beside 300 a second, needs more than one I/O thread can receive within the timeout. On a shared machine, 0 to 1,029 of the burst failed in six runs after the change, and 0, 237 and 794 with earlier clients.
All of those had waited for the read budget until their timeout.

**Cost.** Five paused clients, instead of eight, can hold all of a node's executions until their requests expire.

**Test.** `ReadAdmissionTest.OnlyOneConnectionHasAllReadsOfADefaultClientWaiting`.
