# busy-writer-starves-behind-loaders: A busy client's single inserts are queued as bulk writes, and fail beside a bulk load (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 33 to 73% of one client's single inserts failed as `overloaded`, in three of three runs. The same inserts from 30 clients had 0.3% failures.

**Cause.** A client treats a queue of over 32 KiB for one group (4 KiB once paced) as bulk, whatever its calls' sizes. It then sends nothing without a credit, and credits are granted in call order behind the loaders. The queue grows during that wait, so one brief delay keeps the client in the bulk class.

**Fix.** No fix was tried yet. The finder proposes to keep sending requests of 4 KiB while a credit is awaited, or to grant credits for small calls first.

**Test.** None, since it needs saturated nodes. It shows when one client inserts 10,000 single records a second while 48 loaders saturate three nodes, which pause once for 0.25 s.
