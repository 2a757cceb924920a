# A full disk on a follower

## Problem

Only the leader's free space decided `disk_full`. A follower that filled up stopped acknowledging, and
its group went on with two copies of every new record. Nothing refused a write or moved the replica.

## Options

| Option | Verdict |
|---|---|
| Treat a stalled follower as silent, and replace it after `replace-after` | Two copies for a minute, or forever if no node has space. And a disk with no reserve cannot even log the erasure that would free it |
| A flag in every Raft reply | The fastest signal, but the reserve of 1 GiB lasts far longer than the seconds saved, and placement needs the flag for non-members too |
| **A pressure level in the load sample (chosen)** | Members already send it to their leaders every second, and gossip takes it to the rest |

There are two levels, because with one a group would refuse writes for the whole rebuild. At `kHigh` (the
reserve plus 5% of the disk) the node gives up its leaderships and its leaders replace it, but only with a
node that has no pressure, so a cluster that is filling evenly copies nothing. At `kFull` its groups refuse
inserts, puts and incoming handoffs. A full member that is down does not count: that is an ordinary failure.

The sample is a hint. If another program fills the disk at once, up to 3 s of writes get two copies, as they
do when a node crashes.

## Pressure on every node

A [fleet run](real-size.md) saw replicas move between equally full servers. On eight simulated nodes, nothing moves while all have pressure (`EqualDisksTest`, 25 schedules). Moves occur only while the disks cross the threshold, and then stop:

| The disks fill | Replacements | Leadership transfers |
|---|---|---|
| Evenly, under `scatter` | 0 | 53 |
| Unevenly, under `balanced`, until six have pressure | 44 | 25 |
| All at once, by another program | 6 to 8, before every node has measured its disk again | Not counted |

## Left open

A filling node loses all its replicas, not only enough of them, and membership balancing later gives it
some back. Balancing by fraction of capacity would avoid that cycle on a cluster of unequal disks.

## Tests

`FullDiskTest.FullFollowerStopsWritesUntilItIsReplaced` and
`WriteFaultTest.ReplicasLeaveAFillingDiskBeforeAnyWriteIsRefused`. The older test of full disks expected a
refusal 5 s after one of five disks filled. That node can now be replaced by then, so the test expects the
refusal as soon as the node has noticed, and waits 25 s once after filling the others instead of 5 s after each.
