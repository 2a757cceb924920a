# load-fails-retention-check: Under write load, a retention that expired nothing was refused

**Found by** an independent model-run test of the fix for `write-during-retention-check`.

**Symptom.** At 150,000 current records a second, `config set retention 400d` asked for `--accept-data-loss` because of "about 1 records", or suspended expiry.

**Cause.** The earliest time of an unflushed table, or of one that 0.4.0 wrote, is unknown. Above 32 MiB of such tables the estimate read a sample, and returned at least 1.

**Fix.** After a sample, it reads all those tables in steps of 4 MiB until it finds an older record, so the result is 0 exactly if there is none. Tracking the
earliest time of a memtable was rejected: it decodes every written key, and does not help [with erased records](erased-records-keep-expiry-suspended.md).

**Cost.** The command searches each store for at most 1.5 s. If that does not decide it, the period is refused as unchecked, and needs a repetition or the flag.

**Test.** `AgeEstimateTest`.
