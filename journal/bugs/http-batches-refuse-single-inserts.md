# http-batches-refuse-single-inserts: One job's HTTP batches make a node refuse other callers' single inserts (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 24 to 39% of other callers' single inserts got status 429 at once in a healthy cluster, in four of four runs. With the job on another node, none of 701 did.

**Cause.** All HTTP callers of a node or gateway share one `Client`, whose fixed limit of 64 MiB of pending writes refuses small and large writes alike. The budget for HTTP bodies admits far more, a quarter of `--memory-limit`.

**Fix.** No fix was tried yet. The finder proposes that batches wait for room below that limit, or get a client of their own.

**Test.** None, since it depends on the uploads being faster than the cluster. It shows when one job posts batches of 7 MB to one of three nodes on 12 to 32 connections, while others post single records there.
