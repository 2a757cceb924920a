# Deduplication

## Problem

A client repeats a mutation that got no reply, and a paused node may forward an old attempt minutes
later. Either could restore a value that was overwritten meanwhile, at a group that has never seen
the client. The state that prevents this must be bounded without trusting a clock.

## The late duplicate after a handoff

Moving the recorded results of a range is not enough. If the source has already pruned a result by
the client's low-water mark, the target has no result either and executes the duplicate.

| Option | Verdict |
|---|---|
| Refuse everything first sent before the handoff | Refuses exactly the writes that the freeze held, and turns retries into `outcome_unknown`. |
| Refuse requests that carry an older epoch | Costs a round trip at every miss; a forwarded write could never execute. |
| Keep results for a fixed time, ignoring low-water marks | About 70 MB per replica at 100,000 writes/s and 10 s, by arithmetic. |
| Move every client's low-water mark | Built first. With 2,000 clients, 56 and 59 KB per handoff of half a 32 KiB bucket, against 20 KB with 200 clients. Export and merge were 8.6% of server CPU in an overloaded run. |
| **Move the marks of the bucket's own writers** | 33 and 34 KB per handoff, in runs alternating with those above. In a third pair, which was overloaded, 41 against 79 KB. |

A bucket's writers are a bitmap of 8,192 bits indexed by client id, in two generations that the floor
retires, so a cold bucket holds none. It only has to be a superset, so it is neither replicated nor
checkpointed: after a restart it matches every client for a few minutes. The gain in CPU and hold
time was below the noise of the shared machine.

## The table in a hot range's freeze

All writers of a hot range move with it, and the last chunk carried them while writes were held. Since merging is
idempotent, a state of over 16 KiB now goes before the freeze, and the last chunk has only the clients that wrote since.
Three seeds of `rpstore_fleet_model busiest-route --duration 25 --servers 24 --preload 1000 --routes 2 --insert-rate 4000
--scan-rate 10 --set placement scatter --set bucket-capacity 1MiB` (5,000 writers, about 28 handoffs each):

| | Last chunk, KB | Mean freeze, ms | Longest freeze, ms | Insert p99, ms |
|---|---|---|---|---|
| All in the last chunk | 150, 150, 153 | 34, 34, 34 | 47, 46, 46 | 103, 95, 110 |
| Sent before the freeze | 2.0, 2.1, 2.1 | 16, 14, 17 | 51, 49, 48 | 105, 99, 105 |

The mean freeze halves. The longest one and the insert p99 do not change at this load.

## The floor

- A floor of "the leader's clock minus two minutes" lets one clock that is a day ahead refuse all
  clients for a day, in every group that later receives a bucket. The floor is therefore also capped
  by the newest first-send time that the group had seen two minutes ago, by the monotonic clock.
- A request is checked against the floor by its oldest mutation, but its results must be kept until
  the floor passes its newest, or a retry of the newest alone would execute again. Requests
  therefore carry the span.
- A result is looked up before the floor is checked, so a slow retry still gets its answer while the
  result exists.

## One wrong clock

A leader used to refuse times over ten minutes ahead of its clock. If that clock was behind, it refused
correct clients. They have one offset for all groups, so it swung back and forth, and a write with an
unanswered attempt cannot change its time and ended as `outcome_unknown`. A leader that was ahead, with a
client on the same machine, defeated both caps of the floor, which then stayed ahead after the correction.
`WrongClockTest` reproduced that for an hour and for ten years. Its backward cases passed even then, because a
group that has a floor takes its time from it for the first ten minutes.

| Option | Verdict |
|---|---|
| An offset per group | A retry may reach another group, after a handoff |
| A logical clock that clients learn from replies | Every new client's first write costs a round trip more |
| Judge the future by the median of three clocks | Needs all three, and still refuses a client that was corrected to a wrong clock |
| **Accept the future; take the earlier of two members' clocks for the floor** | Chosen. Corrections only move forward, so they converge |

The limit on the future had only bounded the table. Now the floor ignores the clocks once clients that are
ahead hold 4 MiB.

## One client filling the table

With only a low-water mark, a client's oldest unfinished mutation retained all its later results, in every group.
Measured on 0.4.0 with three nodes: one `Write` of 400,000 records stored 261,214 and had other clients refused
for 9 s, and one write pending on an unavailable range stalled the client's other writes for up to 23 s.

| Option | Verdict |
|---|---|
| A low-water mark per group | Wrong after a handoff: the higher mark wins, and refuses mutations that are still unfinished. |
| The latest request's intervals replace the earlier ones | Requests and handoffs arrive in any order, so a pruned mutation could look unfinished again. `REPLACE_FINISHED_SET` in `spec/handoff.pml` is this mistake. |
| **Keep the union of all finished sets** | Chosen. It only grows, so order does not matter, and any request may omit any interval. |

The table's limit refused all clients alike. Now the second half of it is shared equally, and a retry that has a
result is always answered, since that is what lets its client finish.

## Layout

Each client has a vector of 24-byte results, sorted by sequence number, and one buffer of keys. Both
are reused, so an unbatched write allocates nothing. The map of clients is Boost's flat map, since
Abseil's iterates in an order that varies between runs, which would make handoff messages differ
between replays of a seed.
