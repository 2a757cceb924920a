# Measuring 600 nodes on one machine

## Problem

The first 600-process runs missed nearly every latency target, on a machine that was also compiling. We
could not tell the product's faults from the machine's. The final figures are in
[docs/addressing.md](../docs/addressing.md#measurements) and [docs/scaling.md](../docs/scaling.md).

## Reserved cores were not enough

| 600 nodes, `scatter`, 32 KiB; p99 ms | 24 reserved cores, one disk, other jobs at idle priority | Idle machine, tmpfs, 45 minutes of later commits |
|---|---|---|
| First scan of 5,000 new clients | 1,134 | 33 |
| Wide scan | 307 | 36 |
| Scans that met a split or move | 23 | 8.5 |

Profiles of such runs at 200 nodes were flat: wake-ups, loopback sends and cache misses, with a fifth of
the samples in compilers. Rehearsals were good for counts, and found these:

| Symptom | Cause | Change |
|---|---|---|
| 2,000 new clients sent 3,000-3,800 hedges | A first request opens up to three connections, and was hedged after 20 ms; each client has its own budget | The delay starts at 75 ms until two replies have arrived. Starved 600 nodes then saw 0.8 hedges per client instead of 1.5-1.9, and the idle machine 2 in 5,000 |
| Stale scans took up to 28 forwards | Probably followers that lagged behind a handoff, and sent the scan back to the index page | After two forwards a scan prefers the leader. p99 fell from 4 (200 nodes) to 2 (600), but the maximum is still 11 |
| 21 of 79 held writes exceeded 20 ms | The count included the closed-loop preload | The script counts from the end of the preload |

## Considered, not built

- **Seeds that cache page entries for a second.** At best it saves one connection in five, and the
  client's threads were saturated too.

## Second pass

| Symptom | Cause | Change | Result |
|---|---|---|---|
| `scatter`, 32 MiB: scans that met a move took 39 to 157 ms | [Page faults on the tail's new nodes, and large chunks](handoff.md) | A hot tail stays; smaller chunks | 10.6 ms, against 11.2 without splits |
| 0.22 bytes moved per byte; disk max/mean 1.9 to 3.6 | [Tails stayed too long; obsolete files did too](node-load.md) | Urgent rotation; prompt deletion | 0.048; 1.27 to 1.82. The run was also 400 s instead of 110. From second 60 to 110 it moved 0.15, with disks at 1.7 to 2.2 |
| An idle node with 72 MiB | [The allocator](allocator.md) | Retention only under requests | 37 MiB |
| Profiles of 600 nodes showed costs that grow with the cluster | A pass over all groups each second, one over all nodes per relay window, and a gossip look-up per Raft message: about 6% of the samples | Rarer, skipped and filtered | Not timed |
| Draining 97 of 100 nodes never ended | Surplus groups took all 24 memberships of the other three, so no retained group could move there to receive their buckets. The test with 20 nodes had passed | They get only 12 | 19 s |

All of these are single local runs, not alternating ones.

**A second control for hot tails.** The one with a single large bucket reads one group, and 32 KiB buckets spread
the same records over up to 12. Scanning those very buckets without inserts separates the two effects. Against
that control the ratios are 1.5 and 1.9, instead of 2.8 and 2.6. Traces show the rest: a stale image costs one or
two more round trips, each to a node with no connection yet.

**A barrier that asks one peer first** was built for scans of 64 or more nodes, with the other peer asked after
10 ms. It should have saved 40% of their messages. At 220 nodes, one run each, the median was 25 to 27 ms with it and
22 to 25 ms without, and the servers' CPU time per scan did not fall. We dropped it.

## Open

- **`scatter` with 32 KiB buckets was slower than in the first pass**, with the same numbers of messages: the wide
  scan's median rose from 18 to 24 ms, and its p99 from 36 to 63; new clients rose from 33-51 to 71-112 ms. The control
  that reads one bucket rose from 2.9 to 4.8 ms too, and the cluster took twice as long to start, which suggests the
  host. But no alternating comparison was made, and the shorter memory retention, the earlier checkpoints and the
  preference for leaders are all new.
- **`balanced` with 32 KiB buckets** reads 4.6 groups per tail scan instead of 1.8, and p99 rose from 4.5 to 8.5 ms.
  The file is nearly empty there. Urgent rotation is the likely cause; we did not isolate it.
- 10 of 299 held writes exceeded 20 ms under `scatter`, in a run whose clients ran out of descriptors. It was not repeated.
- A stale scan under `balanced` took up to 19 forwards across its retries, although p99 is 2.
- The load generator saturated after 280 s of the long run, when fault tests shared the machine. It did so again with
  60,000 buckets on 30 nodes, and its profile was flat.
