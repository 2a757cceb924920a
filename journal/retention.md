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

The source's cutoff travels in a handoff's decision, not its last chunk, because the source may raise it
between the two.

## Deleting too much

Until 0.4.0 a group's cutoff never decreased, since replicas have physically dropped different amounts, and a
handoff raised the target's cutoff to the source's. Three losses were reproduced on that design:

- After 30d, briefly 30m, and `none`, only some groups had logged the 30-minute cutoff. The others accepted
  two-day-old records, and lost them when a handoff brought the higher cutoff.
- `18m`, meant as months, erased 3 million records, and no restore into that cluster could bring them back.
- Two of five clocks a year ahead for 25 s deleted 40% of the data, and current writes stayed refused.

| Option | Verdict |
|---|---|
| One cutoff per bucket | A merge must pick one: the higher deletes, the lower resurrects. Buckets with different cutoffs could never merge, and a restore would still be refused. |
| Compact everything before lowering a cutoff | Replicas finish at different log positions, and it rewrites terabytes. |
| **Lowering turns the old cutoff into a filter on each existing table reference** | Chosen. No I/O beyond one flush, the same result on all replicas, and merges need no rule because the filter stays with the data. |

Gossip delivers settings in any order relative to handoffs, so the logged cutoff carries the setting's version.
A target adopts a newer version with the offer. A source aborts its undecided handoffs when the version changes,
because the target may already have expired staged records under the old one.

The audit found that a target then had the new version with its old cutoff. It looked up to date, so `config set`
returned, and the group served and accepted expired keys for up to 10 s more. A group now counts as current only once its
cutoff has also reached the one that the command confirmed.

We considered lowering the cutoff whenever the clocks say it is too high, so that writes recover at once after a
clock fault. One clock that is a year behind would then lower it by a year, and the rate limit would take a year to
restore it. So it falls only with a new version. The limit of a jump is the wall time of the `config set`, which is
stored with the value. The gossip version looked usable for that, but it stays a year ahead for good after one
command on a node with a wrong clock.

The first rate limit added twice the time since the leader's last proposal to the current cutoff. An empty group proposes
nothing and then takes its first source's cutoff, so it counted that time twice. We found that by reading, while examining a simulator
seed whose records expired 27 s early. That seed had another cause: it made a monotonic clock jump too, which the limit
trusts and the checker had ignored. The limit now starts from the cutoff of the same moment.

To count the records that a change would expire, interpolating each table's minimum, median and maximum time was
rejected on paper: ten old records among 1,000 new ones would be reported as 500. Each leader instead decodes up to
32 MiB of the tables whose earliest key is old enough. That is exact for a small store. In a larger one, a [search](bugs/load-fails-retention-check.md) decides whether any record would expire.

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

Two expectations of the first test failed. We relaxed both, and a later review restored them and fixed
the system instead:

- A writer's image did not level off, because it never revisits the merged buckets behind it. The test
  had been given a small `max_image_entries`, which made its check vacuous. An IAM now carries the cutoff,
  and the client inspects four entries per descriptor that it receives and drops the expired ones. Expiry
  by age was rejected, since it would cost a dispatcher two forwards for history that is still there.
- Under `scatter`, 100 s after the last write a group still had up to 18 empty buckets, since a merge
  across owners waited 30 s per step. The test had been given ten minutes. With retention set, an empty
  bucket now waits only for the 10 s hold after a move. One bucket per group took 240 s before,
  and 65 to 88 s after (four seeds).
