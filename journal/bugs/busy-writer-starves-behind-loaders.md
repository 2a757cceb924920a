# busy-writer-starves-behind-loaders: A busy client's single inserts waited for credits behind bulk loads

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 33 to 73% of one client's single inserts failed as `overloaded`, in three of three runs. The same inserts from 30 clients had 0.3% failures.

**Cause.** A queue of over 32 KiB for one group (4 KiB once paced) needs a credit, whatever its calls' sizes, and credits were granted in call order behind the loaders' older writes.
The queue grew during that wait, so one brief delay kept the client there. In a client with both kinds of write, the bulk writes could also spend the credit that the small ones had awaited.

**Fix.** A call is small if all of it fits a request without a credit. Small calls have their own queue and their own credits, and a leader grants those first, up to three quarters of the bytes while bulk writes wait.
They stay within the group's one limit, so no more is in progress than before. A leader of 0.7.0 ignores the flag.

**Not built.** Requests of 4 KiB while a credit is awaited, as the finder proposed: a paced client may send only one for each `retry_after`, which is about 20 records.

| One client inserts 10,000 records/s beside 48 loaders, and three nodes pause for 0.25 s (one run each) | Before | After |
|---|---|---|
| Failed single inserts; those over 1 s | 26,885; 49,892 | 0; 0 |
| The loaders' records: stored; refused | 7.96 million; 0.54 | 7.31; 0.68 |

**Cost.** The loaders stored 8% less in that pair. An overload of single inserts is unchanged: `bench/overload.py --threads 3 --writers 6 --seconds 8 --factor 4 --initial-rate 100000`
stored 223,000 and 158,000 a second before, and 214,000 and 226,000 after, alternately.

**What remains.** A handoff holds the writes of its range whatever their class. In the simulator, with saturated nodes that pause during one, inserts took up to 2.4 s, and none failed.
The first `BusyWriterTest` had such handoffs, and missed its bound of 1 s on four of eight schedules. Without handoffs it passes on twelve of twelve, and takes over 3.6 s on each without the priority.

**Tests.** `BusyWriterTest`, and `CreditPoolTest.SmallCallsPrecedeOlderBulkWritesWhichKeepAQuarter`.
