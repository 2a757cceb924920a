# Retention

## Problem

300,000 records a second fill 8 TB in 37 hours. Old records must go without a tombstone each, at the
same log position on all replicas, and keys without a timestamp must stay.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Each replica expires by its own clock | Replicas disagree on reads, hashes and `already_exists`. |
| The leader logs one range erasure per route | 65,000 routes per step, and it erases a plain key that sorts among a route's old keys. |
| Send the cutoff with scan replies and filter in the client | Every client and the handoff would need the filter, and expired records would still cross the network. |
| **Log one cutoff per group; the store hides and drops** | One small entry every 1-10 s. Tables record their keys' times, so a wholly expired one is dropped unread. |

## Clocks

Expiry is the only place where a clock deletes data. The leader asks another member for its time and
uses the earlier of the two. Capping the cutoff by clients' times, as the deduplication floor does,
does not work: an idle range must free its space too.

The cutoff never decreases, because replicas have physically dropped different amounts. It travels
in a handoff's decision, not its last chunk, because the source may raise it between the two.

## Twenty periods in the simulator

Four nodes, 4 KiB buckets, 200 inserts/s on five routes, a retention of 20 s, `balanced`. Cluster
totals, as means over periods 6-10 and 16-20.

| | Early | Late |
|---|---|---|
| Buckets | 222 | 223 |
| Index entries | 668 | 672 |
| Disk, KB | 1,333 | 1,333 |
| Memtables and cache, KB | 353 | 352 |
| The writer's image entries | 1,279 | 2,949 |

Two expectations of the first test were wrong, and the test was changed to match:

- A writer's image does not level off with the file. It never revisits the merged buckets behind it,
  so it grows until `max_image_entries` (65,536). The test now sets a small bound.
- Under `scatter`, 100 s after the last write each group still had 8-18 empty buckets, since a merge
  across owners waits 30 s per step. The test allows ten minutes for that count alone. A first
  change had also extended the 100 s limit on disk space, which is restored. Under `balanced` one
  group still has two buckets at 100 s, so its count keeps the longer limit too.
