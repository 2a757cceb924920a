# large-value-scans-memory: concurrent scans of 1 MiB records exceeded `--memory-limit`

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** 500 clients that scanned such records took nodes with a limit of 256 MiB to 406 MiB.

**Cause:** `ReadAdmission` charged a read its requested size, or 64 KiB with the budget exhausted. A reply has at least one whole block per
part and run.

**Fix:** Before a read fetches blocks of over 96 KiB, it reserves their size, within 1.5 times the reply budget. Otherwise the reply omits that
part, or waits in order if it has no other. A forwarder without that memory
replaces a large reply by a refusal with the IAM. Making all reads wait was rejected: a few paused clients would then delay every small read.

**Cost:** In that overload on a machine with a varying load, the peak fell from 423 MiB to about 110. Of the 1,000 scans, 787 finished within 5 s
in one run before, and 318 to 616 in three runs after; the others were refused. With 100 clients all finished.

**Test:** `LargeValueScanTest.ScansStayNearTheReplyBudget` bounds the bytes that a node has read and not yet sent.
