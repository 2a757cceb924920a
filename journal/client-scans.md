# How the client runs a scan

All timings here come from a 32-core machine that other jobs kept at a load average of 40 to 400.
They rank options poorly, so counts were used where possible.

## Knowing that a scan is complete

Replies overlap (hedges), stop early (byte budget), refuse parts (moves) and can turn out corrupt
after they were accepted.

- **Three structures**: a set of uncovered intervals, a work queue and a map of results. This was the
  first plan, and `CoverageSet` was written for it. It was dropped on paper, because every event must
  keep the three consistent, and a key that is in none of them is a silent gap or a hang.
- **One ordered map of segments that tile the range** (chosen). Each segment is queued, requested,
  received, decoding or decoded, and leaves only from the front, decoded. Keying by the start bound in
  scan order makes a reverse scan the same code. One walk from the front applies the byte window and
  the record limit, and it also decides when to decode, so compressible data cannot exceed the window
  by its compression ratio.

The planted bug `ignore_coverage_gap` fails 9 of the client's unit tests.

Parallel decoding has a trap: a chunk selects its blocks by their headers, before any checksum. A
flipped bit in a first or last key would exclude a block from one chunk, which then succeeds short.
Verifying every block on the event loop would checksum everything twice. Since blocks ascend, each
chunk instead verifies the nearest excluded block on both sides.

## Where decoding runs

`client_benchmark`, three local nodes, LZ4 blocks, 500 scans per run, three alternating runs. Each row
changes one thing. Milliseconds.

| Variant | 5,000: CPU | 5,000: p50 | 50,000: CPU | 50,000: p50 |
|---|---|---|---|---|
| 768 KiB first reply, 256 KiB chunks, 4 threads | 1.2/1.4/1.2 | 1.5/1.7/1.6 | 10.9/11.2/10.3 | 11.0/11.9/11.1 |
| 128 KiB first reply | 1.6/1.1/1.4 | 2.2/1.7/2.0 | 11.2/10.3/11.8 | 12.0/12.7/13.8 |
| 512 KiB chunks | 1.1/1.4/1.4 | 1.4/1.7/1.9 | 10.7/10.6/11.4 | 11.6/11.9/8.5 |
| 8 threads | 1.4/1.4/1.7 | 1.7/1.7/1.9 | 10.4/12.3/13.2 | 12.2/13.5/9.4 |
| All on the event loop | 1.1/1.1/1.0 | 1.6/1.6/1.6 | 8.4/9.3/10.2 | 12.7/13.4/13.0 |

Wrong guess: a small first reply starts striping earlier, but on loopback the extra round costs more.
Workers gained only about 15% here, with no idle core to run on, and cost about 15% more CPU. They
stay, because inline decoding also blocks every other client of the I/O thread for milliseconds.

A 50,000-record scan's client CPU was 35% LZ4, 22% kernel, 9% checksums, 6% entry parsing and 3% the
final copy into `Record`s.

## Blocks decoded twice

Under inserts a piece has 3 to 5 runs, and each cut between chunks falls inside a block of most of
them. Entries decoded per record returned, for 5,000-record scans with about 3.1 runs:

| Variant | Three runs |
|---|---|
| 256 KiB chunks | 1.18/1.22/1.24 |
| Cut only at block bounds of the longest run | 1.20/1.24/1.22 (no gain, dropped) |
| 128 KiB per run, from 256 KiB to 1 MiB (chosen) | 1.16/1.16/1.17 |

For 50,000 records at 3.8 runs it went from 1.21 to 1.12. The effect on latency was below the noise.

## When to hedge

The first version used TCP's rule (mean plus four deviations, at least 10 ms), postponed by half that
delay after each useful reply. A change elsewhere shifted the simulated timing, and the scenario with
400 buckets and a stalled disk exceeded its 30 ms bound: a cold scan had raised the delay to 23 ms,
and healthy replies postponed the hedge to 31 ms.

| Rule | Slowest simulated scan |
|---|---|
| Four deviations, postponed by 1/2 | 35.5 ms |
| Four deviations, postponed by 1/4 | 31.9 ms |
| Two deviations, postponed by 1/4 (chosen) | under 30 ms |

The constants were thus chosen on one scenario. Their cost on real nodes without faults was 13, 6 and
0 hedges in about 2,200 requests, against 3, 4 and 1 before. They are not yet measured on a slow
network, where a hedged stripe competes for the client's link; the 10% budget is the guard there.

Pausing one of three real nodes for 5 s (first rule) left every size class at a p99 of 21 ms or less,
with no error, because a slow node is remembered and avoided.

## Wide scans and new clients

A scan of 500 buckets on 100 nodes cost 15 ms on the client's I/O thread: 32% in the kernel, 25% in the
allocator, and no single hot function. It sent a request to nearly every node. Separately, 39% of new
clients hedged their first scan, because three hops over new connections take longer than the 10 ms
meant for one. Three alternating runs on one 100-node cluster, `scatter`, 32 KiB, load average 150:

| Change | Measure | Before | After |
|---|---|---|---|
| Prefer a replica that already has a request | Messages per wide scan | 114/112/114 | 66/70/68 |
| | p50, ms (20 scans each; unresolved) | 59/63/71 | 74/72/33 |
| A miss waits twice as long, and eight times longer per hedge | Hedges of 500 new clients | 154/533/595 | 36/52/9 |
| | Their p99, ms | 86/206/319 | 74/85/39 |

The first version of the preference used one rotation for all groups. The stalled-disk scenario then
never reached its stalled node, so the rotation now depends on the group.

Not solved: 5,000 new clients on a starved machine still hedged four times each, and exhausted the
20,000 file descriptors of the one process that held them.

## Wide scans above capacity

When the machine could not carry 20 wide scans a second, all of them slowed down together, hedges added
load, and servers stalled long enough to hold elections. A client now delays new reads while its
requests await over 768 intervals. Five nodes on one core, 500 buckets, about 400 scans offered in 6 s
(about twice the capacity) by seven new clients:

| Client | Completed scans | Hedges |
|---|---|---|
| No window | 19; 0 | 9,035; 52,330 |
| Window; a scan starts regardless after 3/4 of its timeout | 188; 1 | 605; 5,597 |
| Window; `overloaded` after half the timeout (chosen) | 0; 274 | 6,120; 338 |

So the collapse is reduced, not removed. The suspected gap is that a scan with no image counts as no
interval, so a new client admits many before it learns their width. Servers also do not shed scans by
queue delay, as they do writes. Every failure was an explicit error.

## Hedges fed the overload on 600 machines

There were two hedges per scan. Two causes, both visible in the code once looked for:

- The budget refilled at 10 a second, and a dispatcher scans 10 times a second, so it limited nothing.
- One latency estimate served 8 KB first replies and 600 KB stripes. On a slow network every stripe
  was above it.

Stripes now have their own estimate. The budget is 5% of the successful replies plus one a second,
with bursts of 20. A second hedge of the same keys may use only half of it, since two slow replicas
mean a slow group: otherwise tail scans that wait for an election would spend the tokens that history
scans need to leave the paused leader. A request is hedged regardless after four postponements, about
0.3 s. A quantile estimator was considered and not built: mean plus two deviations is already near
the 95th percentile within one class.

## Wide scans, again

Sending small results as stored blocks (journal/scan-latency.md) also applied to handoffs and to each
piece of a wide scan, by mistake. Tiny buckets then travelled with whole blocks of their neighbours'
records, their size estimates grew, and 50,000 records lay in 1,451 buckets instead of 634. On 60 nodes
and eight busy cores, 20 such scans a second had a median of 1,526 ms; with the mistake undone, 38 ms
(one run each, and other changes landed in between).

Preferring a replica that already has a request let two or three nodes of a six-node cluster serve
every wide scan. A fault test noticed, because its stalled node was never asked. A request of 24
intervals now attracts no more.

## A new client and thousands of scattered buckets

In an audit run on a starved machine, a new client's scan of about 6,700 buckets timed out after 5 s. The same shape
(seven nodes on four reserved cores, `scatter`, 4 KiB buckets, 90,000 records, about 165 index pages) showed the waste. A
node that owned the first key of a miss answered for the whole remaining range, and reported every gap between its own
buckets. Each gap became a miss of its own, although one look-up resolves a whole page.

Six scans per row, half of them reverse, each row on its own cluster of a busy machine:

| Server | Replies with an IAM | Refused pieces | Time, ms | Server CPU, s |
|---|---|---|---|---|
| Reports every gap | 1,890-2,801 | 2,409 | 187-336 | 0.44-0.72 |
| Refuses everything after the first of many gaps, after the barrier | 207-310 | 217 | 267-752 | 0.61-1.04 |
| **The same before the barrier, and in scan order** | 206-231 | 239 | 146-207 | 0.35-0.46 |

The second row still pinned a snapshot of thousands of buckets for each miss, and cut reverse scans at the wrong end. The
chosen version looks at 32 buckets per local group. Its table may be stale, which is harmless: a refusal is always safe.
Without the index every gap is still reported, because the client has no faster way to learn the owners. The starved
run itself was not repeated.

## First attempts go to the leader

A scan of several groups drew a random replica of each. A client thus opened three connections per group, and a third of
the pieces went to the follower that is replicated in batches, whose barrier first fetches its backlog (1-2 ms). A first
attempt that can join no planned request now goes to the leader, unless that is busy or suspected. It was timed only
together with the changes in journal/scan-timeline.md.
