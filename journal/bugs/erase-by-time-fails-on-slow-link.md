# erase-by-time-fails-on-slow-link: `erase-range` by time stopped midway on a slow uplink

**Found by** an independent model-run test of slow links. The fixes of [untimed-keys-in-time-queries](untimed-keys-in-time-queries.md) and [erase-by-time-erases-twice](erase-by-time-erases-twice.md) caused it.

**Symptom.** With an uplink of 1 or 2 Mbit/s and a healthy cluster, the erasure of 60,000 records exited with 4 after a part of them.

**Cause.** The command started 16 batches of 2,048 keys, 1.8 MB, with the same deadline. Those in flight at that deadline ended as `outcome_unknown`, and such an erasure is not repeated.

**Fix.** Its batches have 8 KiB, so about 128 KiB are pending. The limit is fixed, because one that adapts to the link would fail if the link slows down.

**Cost.** A million records took 2.4 s instead of 1.4 s on three local nodes (one run each), and a round trip carries at most about 2,500 keys of 50 bytes. An uplink on which 128 KiB take longer than `--timeout` needs a longer one.

`import` and `restore` repeat an unanswered write, and are unchanged. With 5 MB on that link, they succeeded in 44 s and 191 s.

**Test.** `BulkWriterTest.PendingErasuresFitOneTimeoutOfASlowLink`. On real processes at 1 Mbit/s, 3 of 3 erasures failed before, and 15 of 15 succeed.
