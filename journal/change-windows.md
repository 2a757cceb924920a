# Change windows

## Problem

Records arrive late, and a key's time does not say when. A board that polled its route missed 810 of 1,200 records, and nothing could make an incremental backup.
A second log of all writes would double the storage, and need its own splits, handoffs and expiry. So each record has a [commit time](commit-time-storage.md), and a window is a scan that omits older records.
[The manual](../docs/guide/changes.md) has the rules.

## When the clock is logged

| Option | Cost without followers | Repeats |
|---|---|---|
| In every write entry, and on demand in idle groups | A new entry format, member clock samples in every writing group, and a varying time per record | The records of a window's own duration |
| **Only when a window asks** | None: the clock stays 0, so no time and no erasure is stored | The same, or fewer |

The first was the plan, and was not built. An idle group drags the cursor down, so a window has to wait for a clock entry anyway. Once it does, the entries in between add nothing:
the promise needs an order between writes and windows, not the time of a write. With hourly windows, an hour's records share one time, and the column is nearly empty.

A leader logs at most one such entry per 20 ms, whatever the number of followers. A request says how long its window has run, and a replica that has advanced the clock since then does not wait again, so a long window needs one entry per replica.
The price is that each poll of an idle range logs an entry. A first round that finds no change without the clock would avoid that, for one more round trip whenever there is one. It was not built.

A follower learns of a commit only with the next heartbeat, up to 100 ms later. Making the entry visible to read barriers would have delayed every scan.
Instead the leader answers with the committed value, and the follower names that after a new barrier: every write with an earlier time precedes the entry, so the barrier waits for it.

If the clock cannot be advanced for a second, the replica answers with its old value. That is safe, and makes the next window repeat records.

Once the clock is above 0, each new leader also logs it before its first write, and a handoff's target before its activation, since [a reverted log](bugs/reverted-group-hides-changes.md) takes the clock back below issued cursors.

## Erasures

Compaction drops tombstones at different times on each replica, so a single erased key is listed like a range. A full list joins its two oldest intervals into their hull, with the later time.
The plan was to drop them and keep one time for the whole bucket. The hull needs no second representation in splits, merges, gathers and handoffs, and is never wider.

The client rereads all intervals of a batch in one scan. Skipping the reread for an exact erasure looks safe, since every later record is in the window anyway. It is not for a hull, nor for a range that only one sibling has erased so far,
and a hull that a split has clipped can look like a single key.

## Wrong guesses

- **A first window needs no erasures.** It does once it is resumed: the consumer may have applied a batch, crashed before saving the cursor, and the record may then be erased. A first window therefore starts with an empty batch that only has a cursor,
  and a resumed one reports every listed erasure. The mutant `RESUME_IGNORES_ERASURES` is that case.
- **Shards can be key ranges.** Sixteen exports that start at different times would each derive other bounds from the buckets, and silently miss the keys between them. Hash slots are fixed, but every shard would fetch every block.
  A hash of the route is fixed, and the client skips a foreign route once a bucket bound or a cut key names it. One route is never divided.
- **Two keys fit in the model.** That search did not end in 100 s. One observed key, with the others reduced to their pieces' clocks, takes 2.0 million states, and the whole run with 15 mutants 9 s.

## Forced recovery trusts clocks

The lost entries may have had any clock, and cursors may be as high. The recovery raises the clock above all other groups' and its members' wall clocks, after a wait of 33 s for leases.
To need no clock, a cursor could list the ids of the losses that it has seen. A window that spans the recovery sees only a part of a loss, so each would have to be reported twice, and joining intervals would have to join ids. It was not built.

## Empty replies

A stream requests only what its link has carried, and empty replies carry nothing. So a window with no change asked one node after another, and each first waited for its clock entry. The followers' benchmark hid that, since each of its routes has one bucket.
An incremental window now keeps up to 32 requests of 64 KiB outside that limit while its recent replies are nearly empty. If all 32 are full, they need 3.4 Mbit/s within the default timeout.

| A window with no change | Before | After |
|---|---|---|
| Simulated, 24 nodes, syncs of 10 ms | 137 ms | 21 ms |
| Six nodes, 77,000 buckets, `scatter` | 11 to 18 s | 0.5 to 0.6 s |
| Six nodes, 450,000 to 485,000 buckets, `balanced` | 0.9 to 2.0 s | 0.6 to 0.9 s |

## Results

One shared 32-core machine, over loopback.

| `bench/change_followers.py`, with polls every 100 ms | p50; p99 | Repeated records | Server cores |
|---|---|---|---|
| 500 followers, three runs | 54; 103 to 107 ms | 0.5 to 0.8% | 1.23 to 1.29 |
| The same before the change above, three runs on a busier host | 50 to 54; 107 to 121 ms | 1.0 to 1.9% | 1.26 to 1.56 |
| One follower that gets all 500 records a second, one run of that build | 52; 101 ms | 0.1% | 1.06 |

A poll cost a follower's process 0.7 ms of CPU time, so 500 of them saturated three client cores, and their windows timed out. The benchmark gives them eight.

| Bytes received, with two million records on 40 routes | |
|---|---|
| A scan; a first window | 99.7 MB; 100.2 MB |
| One of four shards, with 25% of the records | 35 MB |
| An increment of 40,052 records; an empty one | 1.97 MB, or 49 bytes each; 6 KB |

The simulator finds each of the three planted bugs of windows within ten seeds.
