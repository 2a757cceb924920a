# large-value-scans-memory: concurrent scans of 1 MiB records exceed `--memory-limit`

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** 500 clients that scanned such records took nodes with a limit of 256 MiB to 406 MiB.

**Cause:** With its budget exhausted, `ReadAdmission` still starts one read per idle connection and charges it 64 KiB. A reply has at least
one whole block per part.

**Open.** Intended fix: charge a read's planned bytes before fetching its blocks, and make reads wait beyond twice the budget.

**Test:** `SharedResourceTest.ScansOfLargeValuesStayNearTheReplyBudget` is the expected failure. It bounds the bytes that a node has read
and not yet sent.
