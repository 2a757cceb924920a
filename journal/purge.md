# Removing erased values from the disks

## Problem

An operator who must delete a customer's data had no way to get it [out of the files](bugs/erased-value-stays-in-log.md). `rpstore compact` promises that no file of any node has a value of the range that was erased or overwritten before it began.

## Where such a value can be

Merging the range on its owners, the obvious design, covers only the first row.

| Location | Step |
|---|---|
| An older run, or under a filter | Flush, and merge all runs of the range |
| Outside the clip of a table that other ranges use, or in a replaced table of a file that is still in use. Parity can restore it too | Relocate every file, unless live tables without a block in the range fill it |
| A group that has handed the range off | Every replica of every group takes part |
| The unapplied entries of a checkpoint, and the files that it pins | A read barrier first, and a new checkpoint last. One empty log record per replica makes the log's pressure ask for that |
| Live and free log files | Move to a new file, and delete the others |
| A snapshot or a handoff from a node that is not finished. A handoff sends whole blocks, with the entries outside its range | The receiver repeats its steps. The command ends when two consecutive polls find every node finished in the same pass |
| A retained copy | The command fails after the other work, and names it |

## Choices

| Option | Result |
|---|---|
| A logged command | Rejected: files are local, and the log also has the records of groups that the node has left |
| Zeros over the free log files | Rejected: a new file is written with zeros anyway, and a copy-on-write file system or an SSD would keep the old blocks in either case |
| Suspending handoffs and member changes meanwhile | Rejected: a hot range could not move for minutes. The price is that a cluster in which replicas move without a pause may reach the timeout |
| Key bounds of each file in the manifest | Not built. They would spare files with a replaced table of another range, whose keys are unknown today |
| Failing only for copies whose ranges overlap | Rejected: those ranges describe a copy's records, but its files are links that also have what its group had erased or handed off |

## Results

Five processes on one shared host had 2 million records in about 2,500 buckets, and 4,000 inserts a second. One run each; the bytes include ordinary compactions.

| Range | Time | Rewritten, over all replicas |
|---|---|---|
| One route | 1.9 s | 47 MB |
| The busiest route | 2.1 s | 100 MB |
| All | 3.0 s | 347 MB |

`CompactTest` passed 200 seeds of each of its three scenarios. Its first run found that the deleted log files returned after a power loss, because their directory was not synced.
