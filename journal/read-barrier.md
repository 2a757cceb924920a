# The read barrier

## Problem

A scan must see every acknowledged write, with p99 under 50 ms while a machine fails. Detecting a
silent leader takes 300 ms, and a scan of 300 buckets meets some failing leader far more often than
a scan of one. Large scans should also be striped over all three replicas.

## Options

| Option | Round trips | During an election | Verdict |
|---|---|---|---|
| Leader lease | 0 | Blocked | Safety depends on clocks, and only the leader serves |
| ReadIndex through the leader | 1 on the leader, 2 on a follower | Blocked | Misses the target at every failover |
| Quorum read of the last log index | 1, then a commit | Blocked by any write in flight | A busy group always has one |
| Quorum read of the last *affecting* entry | 1, then a commit if the range is being written | Continues for other ranges | The initial design |
| **The same, with commit positions and the established-leader rule** | 1 | Continues for other ranges | Built |

Half of all scans end at a live tail, where a write is nearly always in flight. The initial design
made them wait for its sync and then for the leader to announce the commit, and Raft had a message
for that. Two changes removed both waits:

- Each answer carries the sender's commit position, and the reader advances its own log from it. This
  also works between two followers. The commit notice was deleted.
- A leader that has committed in its term knows every commit up to that term. Its answer needs no
  uncommitted entry, and another member's answer then only has to show that there is no later term.
  This is ReadIndex with the confirmation collected by the reader, in the same round trip.

A test hangs all three disks with a write to the key in flight, and reads on each replica complete.

An exact "last affecting entry" would need an index over the whole log. An answer is instead at least
the sender's applied position, and only the unapplied entries are inspected, at most 1 MiB of them.
The cost appears only without a leader: the follower with the shorter log may be unable to reach the
other's applied position. The other one can, and the client hedges to it.

Barriers are not merged into one round per group. The union of their ranges would make a scan of
history wait for a scan of a tail during an election. They only share frames.

## Evidence

Skipping the barrier fails 12 of the group layer's first 38 tests, and ignoring unapplied entries
fails 5. The random test catches each within its first seed.
