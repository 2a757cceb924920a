# Requests that one failed node still failed

## Problem

The simulator's [`one-failure` profile](simulator.md) found two errors that needed only one failed node.
The audit met the first once in 289,737 requests. Both were excused in the profile at first, which made
the test weaker than the guarantee. The excuses are gone.

## A range erasure whose range has new owners

An attempt gets no reply, and the next is `misdirected`, because the range now spans several groups. The
client gave up with `outcome_unknown`: under new sequence numbers, the parts could erase a key twice.

| Option | Verdict |
|---|---|
| Record the refusal in the deduplication table, which cancels the first attempt | Not built. It changes replicated state, and does not help if that attempt executed before the move |
| **Send the parts under the first attempt's sequence number** | Chosen. Servers already deduplicate an erasure per key, and those results move with their keys. Only the client changes |

The number holds back the client's low-water mark until the whole interval is covered. 1,500 seeds took
this path three times.

## A leader whose disk hangs

It yields after a second. Until then its queue or memtable fills, it answers `overloaded`, and clients
shed their writes, though a healthy leader is less than a second away.

| Option | Verdict |
|---|---|
| Clients shed only after a second of refusals | Not built. It delays shedding in every true overload |
| `unavailable` whenever a sync has been pending for 200 ms | Built and narrowed: with three slow disks that is overload, and no successor will help |
| **The same, only while a follower has synced more** | Chosen. It is the condition for yielding, 800 ms earlier |

Two of 1,500 seeds failed after both changes:

- **10010803.** The retries during the failover had emptied the client's retry budget. When the backlog
  briefly filled the new leader's memtable, the first `overloaded` was final. Retries after `overloaded`
  now have their own budget, and the seed passes.
- **10010630** still fails. It has `broadcast` addressing and a paused node. Writes wait for their
  timeouts, and the client then refuses those queued behind them. That mode exists for comparison, and
  [the limit is documented](../docs/guarantees.md#what-is-not-guaranteed).

The first draft of `HungDiskTest` wrote 1 MB/s into the harness's 64 KiB memtable. It passed, then failed
with `overloaded` after the change of budgets. That memtable fills in 64 ms, before a hang can be told from
an ordinary slow sync, and the backlog is 16 times its size. The default is 256 MiB. The test now uses
512 KiB, which still fills before the leader yields.
