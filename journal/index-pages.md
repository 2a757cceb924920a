# Index pages are soft state, not replicated buckets

## Problem

A page maps about a hundred bucket ranges to groups. It must split, spread over the cluster and come
back after all its copies are lost, and no answer may depend on it.

## Options

1. **Pages as buckets** in an internal key space, replicated by Raft and moved by handoff. This was
   the initial plan, because it reuses the bucket code.
2. **Pages in memory** on the three live nodes that rendezvous hashing picks for the page's low
   bound. Gossip carries only the bounds.

Option 1 was rejected on paper, not built, for four reasons:

- It needs all of option 2 anyway. A page whose three replicas are down must be recreated elsewhere
  and refilled by the owners, and then reconciled, by generation, with the old copy when that
  returns.
- It reuses less than it seems to. Overlaying intervals by epoch is not a put, so the bucket state
  machine would need a second kind of write, and every key would need a key-space prefix.
- It syncs a hint to two disks. With 32 KiB buckets the whole load makes about 3,700 splits a
  second (60 MB/s over 16 KiB), each an extra replicated write on the page of a hot route.
- A page would be unwritable during its group's election, just when owners change.

## What option 2 costs

The first version paid these costs. [A later one](#broadcasts-while-pages-change) avoids the broadcasts.

- A holder that restarts faster than gossip notices has an empty page. Its first miss sends one
  broadcast, which refills the whole page.
- A joining or leaving node changes the holders of about 3/N of the pages. Owners notice within
  their one-second maintenance period; a miss in between broadcasts.
- A page split races with gossip. The splitting holder fills the new page before it publishes the
  bound, and relays entries from owners that do not know the bound yet.

Pages hold at most 128 entries, half of the planned 256. Twice as many pages spread the look-ups of
a young file over twice as many nodes, and the bounds of 8 TB (400,000 buckets) are still only about
5,000 keys of gossip.

## A wrong guess: that the client's list of unresponsive nodes names silent holders

The substitute holder was to take over once a request listed all three holders as unresponsive. But
a client lists only the nodes that it asked itself, and those were healthy nodes waiting for a
holder. With all three holders powered off (no connection reset), 2 of 20 new clients in the
simulator failed after 5 s, which is how long gossip took to report the holders down. A first version
of the test missed this, because it ran its clients one after another.

Now a node that forwards a repeated read waits 120 ms for each holder and then tries the next, and
finally the substitute. First attempts keep the full timeout, so a slow cluster is not flooded.
Writes are never repeated by a server; the client's locate for a stalled write takes the same path.

## Smaller pages for a small file

With a fixed 128 entries, a file of fewer buckets has one page, and each holder serves a third of all
look-ups. The capacity is now half the number of pages, from 4 to 128, so both grow with the square
root of the file until about 25,000 buckets. Share of the busiest of 100 nodes, for new clients with
uniform keys, `scatter`, 32 KiB:

| Capacity | Pages | Share |
|---|---|---|
| 128 | 21 | 5.8% |
| Half the number of pages | 90; 66 | 3.8%; 3.4% |

The price is that a cold wide scan looks up more pages. Caching entries on the seeds was rejected on
paper: it moves the look-ups to even fewer nodes, and a stale entry costs a third forward.

## More holders for few pages

With 32 MiB buckets a small file has too few buckets for many pages: 7 pages put 10.7% of the look-ups on
one of 100 nodes, and 37 pages 7.0%. Pages cannot be smaller than a bucket, so they get more holders
instead, about 256 copies in all. Rendezvous hashing keeps the first holders when that number changes. On
600 nodes, 9 pages then gave 1.9% and 29 pages 2.5%. The 100-node runs were not repeated.

## Broadcasts while pages change

Five of 20,000 first requests on 600 processes (`balanced`, 32 MiB) needed a broadcast. The suspect was a stale page bound, since
gossip had just been paced. That was half right: a stale bound costs no broadcast by itself, but it let a holder lose entries.

A throwaway patch logged every miss, every erasure of entries under 2 s old, and every gap in a held page after a change of bounds.
The same scenario then broadcast once in 40,000 requests, and the log of that node explains it:

| Second | Event |
|---|---|
| 41.8 | A split makes 32 pages, which halves the holders per page from 16 to 8. The node has rank 10, and starts its 10 s grace period |
| 52.6 | Pages of erased data merge, so there are 16 holders again. Owners publish to them as they learn of it |
| 53.546 | The grace period ends. The node erases the page, with the entries that have just arrived |
| 53.567 | It learns of the merge. Those owners will not publish again for 30 to 60 s |
| 57.3 | A look-up misses and broadcasts |

The run had 5 such erasures, 68 gaps after the number of holders rose, and 28 after merges, but few look-ups met them. An earlier
simulation had found nothing. With 16 simulated nodes, gossip messages delayed by 600 ms and a tail that grows for three minutes, 3 of 4
schedules broadcast during splits, and 3 of 4 during merges. There were four causes:

| Cause | Rule that removes it |
|---|---|
| The grace period belonged to a page under the local bounds, and an arriving entry did not restart it | Retention is per key range, from the last arrival or the last time that the node held it |
| A bound changed 20 ms after its entries were sent, or at once for a merge. Adjacent pages could merge at the same time, the second into holders that had just lost the first | A bound changes only after the first holder has acknowledged the entries, and a page takes part in one change at a time |
| Further holders started empty when their number doubled, or a node joined or restarted | A holder fetches the page from the first other holder before it broadcasts |
| A retained entry could be 10 s old, but the former owner that it named forwarded for only 1 to 2 s, and then sent the request back to the page. Four forwards made the holder broadcast | A forwarded request follows handoffs for the same 10 s |

The fourth appeared only once the first three were fixed, on 4 of 16 schedules. Its trace also showed that a holder of both halves of a split page
relayed nothing to the new half's other holders; a publication now names the page that its sender meant. With both changes, 40 of 40 schedules have
no broadcast.

We had hoped for one mechanism that replaces three patches. Only the 20 ms delay went:

- **Answering forwarded requests from retained entries** stays, and now covers former owners too. A former holder that only names its successor would add a
  third forward to every look-up under the old bounds. A header flag that limited the rule to requests addressed to a holder was built, did
  not help (5 of 30 schedules broadcast) and was removed.
- **The pacing of page bounds** stays. It limits a CPU burst, and no look-up depends on its delay any more.

## Publishing to 32 holders

In the same run one node served 5.3% of the look-ups, while there were 8 holders per page and most of the 32 pages described erased data. The target for
all copies rose from 256 to 512, and four bursts then gave 2.5 to 2.7%. An owner used to send each change to every holder, so the new owner of a hot
bucket would have opened up to 32 connections. It now sends to three, which pass the message on. That change was not timed by itself.
