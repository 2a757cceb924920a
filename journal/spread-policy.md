# When to spread a tail, and the relays that this needed

[hash-slots.md](hash-slots.md) has the mechanism. This is the policy. Four figures are the scan size classes, times are
in ms, and every figure is one run or one seed unless a list says otherwise.

## Problem

On 600 one-core machines, version 0.4.0 failed 2.8% of the inserts without a fault, and two routes had 54% of those
failures. The busiest route's 24,000 inserts/s and 40 MB/s of scan results fell on three machines.

## Design

- **Each sibling decides alone.** Keys are uniform over the slots, so a group with 8 slots knows the whole tail's load.
  A spread halves; a gather hands slots to the owner of the first slot of the largest aligned block that stays cool.
  That owner never gives slots to the others, so there is no cycle and no coordinator.
- **Rate and measured load must both be high.** By rate alone, a tail would spread on fast hardware at 20% busy. By busy
  fraction alone it would never stop, since a fleet machine is half busy with a seventh of its capacity.
- **A spread tail ends at the end of a prefix of its low bound.** That form tells it from spread history, so gathering needs no
  stored state and survives restarts. Gathering whole last buckets was rejected on paper: it would copy nearly every
  record of a 20 s burst.
- **Two cool minutes** outlast six changes of the popular routes.

## Scenarios in the fleet model

| Name | Options after `busiest-route-small` |
|---|---|
| Steady | `--slowdown 1 --insert-rate 36000 --writers 5000 --scan-rate 240 --duration 30`: the two busiest routes on 48 servers |
| Slow | None: half that load on servers 2.5 to 5 times slower |
| Cold | The first load, `any-route`, on 56 servers, with `--ramp-up 1 --warmup 0 --duration 16` |
| Cold and slow | The same with `--slowdown 1.25 --speed-ratio 2.5` |

Spreading by itself, in "steady", with the same relays: scan p99 went from 64 / 88 / 289 / 319 to 15 / 16 / 26 / 53, and
insert p99 from 859 to 128.

## Slots alone do not replace relays

In `HotRouteTest` without relays, a cold start acknowledged 39 inserts in four seconds: the leader's queue of over a second
also delayed the handoff that would have ended it. A slow ramp failed 20,000. With relays and no spreading both passed.

## Spreading broke the old relays

With both, "slow" failed 150,000 inserts in 24 s, against 46,000 without spreading. The longest queue was at a relay, not at a
leader. A leader started with three relays and added more by feedback, each sibling did so separately, and nothing
protected a relay. Its stalled clients then sent 216,000 look-ups.

| Change, in order | Result |
|---|---|
| The former owner refuses a relayed write with the new owner (together with a fourfold hot threshold) | Longest write in the fourth second of a cold start, 617 to 238 |
| Relays are the 32 delegates, by client id; the relay looks for a new leader | "Slow": 21,000 look-ups, but still 173,000 failures. The leader now queued 1.5 s of batches, and answered after the clients had resent |
| Relays bound their bytes in flight, and refuse after 500 ms | "Slow" recovers by second 20 instead of 30 |
| The bound widens while the leader has spare CPU time | Made after one route on VMs stayed at 50,000 of 100,000 inserts/s for 16 s: throttled leaders were under 70% busy, and did not spread |
| Relayed writes are not paced | Longest write 4 s after a killed leader, 392 to 105 (other changes in between) |
| Siblings share the client's relay | With one relay per sibling, 2% of the clients had not yet met their dead relay 3 s after a zone failed |
| A first write to a leader goes through a relay | "Cold": 42,000 failures to none. "Cold and slow": 174,000 to 19,500. A cold start on all routes: insert p99 136 to 183, no failure either way |
| A refused relayed write names a spare relay | While one sibling had no quorum, the other acknowledged 5,000 inserts/s instead of 300 to 1,500. Its members were the only nodes that clients knew, so all had picked them as relays |

`RelaySelector` lost its ranking, shares, busy and silent lists.

## Faults that the tests of spreading exposed

- A refusal for one slot erased the image's entries for the other slots of that key.
- A misdirected later part of a combined request erased a valid entry.
- A look-up about a group was answered for another if the key had moved, so a client took a dead leader for an active one: 718 ms
  against a limit of 600.
- A leader that had not yet applied its log sent clients on to a paused member: 946 ms.
- Two groups that shared a relay, with every node suspected, replaced it in an endless loop (simulator seed 24).
- A cold start on an idle file started a division over all groups, 235 handoffs on 60 servers, because the gossiped total was
  still zero. A delay of 1.5 s left 183. Waiting for the gossip's lifetime, unless the file is new, left none.
- Balancing leader counts had no time window, so a transfer could follow minutes after a fault.

## Handoffs under saturation

A tail of 12,000 writes/s produces its delta about as fast as a saturated leader can send it, and one spread took 10 s.

| Option | Failed inserts in "cold and slow", three seeds | Kept |
|---|---|---|
| Cut at the insertion point | 72,802; 7,264; 77,294 | |
| Delta chunks of 2 MiB | 139,995; 7,242; 77,294 | No |
| That, and a cut 1 s ahead | 40,270; 5,941; 71,607 | The cut |
| Blocks of the final size instead of halves | The same as halves in the one seed compared | No |
| Four times the relayed bytes in flight (an earlier build, one seed) | 212,088 against 173,553 | No |

We removed the early cut once, because in "steady" it only raised the insert p99 during the ramp, from 211 to 456.
The freeze timeout now also allows two usual round trips, and a spread no longer waits for the group's other moves; neither was measured alone.

Making relief urgent only on a busy node changed nothing, and was dropped.

## On 120 virtual machines

The 20 busiest routes, `any-route`, one run each on the same contended machines, where plain TCP had a p99 of about 45 for 5 KB.
"Late" builds relay first contacts and cut ahead. [fleet-benchmark.md](fleet-benchmark.md) has the method.

| Build | Hot threshold | Groups of the busiest tail | Failed inserts: cold start; afterwards | Scan p99 of the busiest route | Of the others |
|---|---|---|---|---|---|
| Reference | | 1 | 40,000; 39 | 163 / 169 / 664 / 794 | 50 / 64 / 145 / 206 |
| First | 1,000 | 19 | 75,338; 35,046 | 134 / 173 / 206 / 160 | 142 / 187 / 307 / 430 |
| Second | None | 1 | 43,589; 79,916 | 75 / 107 / 228 / 219 | 35 / 50 / 95 / 112 |
| Second | 2,000 | 8 | 3,037; 11,917 | 112 / 123 / 219 / 352 | 107 / 147 / 202 / 252 |
| Second, load not raised to the busy fraction | 2,000 | | 40,464; 12,402 | 95 / 119 / 202 / 211 | 48 / 90 / 145 / 332 |
| Second, batches every 20 ms | 2,000 | | 56,108; 446 | 206 / 262 / 339 / 524 | 60 / 74 / 123 / 195 |
| **Late** | 2,000 | 6 | 13,886; 19 | 103 / 105 / 160 / 163 | 54 / 107 / 180 / 211 |
| Late | 4,000 | 5 | 545; 1,255 | 110 / 116 / 421 / 247 | 45 / 58 / 121 / 163 |
| Late, load not raised | 2,000 | | Afterwards 16,500 | | 180 / 191 / 389 / 719 |

The model had misled us about the number of groups. Its machines never stall, so 19 sources cost a small scan nothing. On VMs, each
source is another chance to meet one of the five slowest machines. Spreading buys the inserts and the large scans of the
busiest route, and costs the small scans.

We removed the raising of a busy node's load after the model and the first pair showed no gain (173,553 against 173,375 failures
in "cold and slow"), and restored it after the second pair. Runs of one build differ about as much, so this is weak evidence.

## On 450 virtual machines

Relaying the first write to *each* leader was a wrong guess that 60 modelled servers had hidden. With 450 leaders it relayed nearly all writes of the
first ten seconds, 2.1 to a batch, and 189 servers were over 90% busy. A cold start of `any-route` writers failed 537,000 inserts. Relaying only a client's first
32 writes left 65,000 (with the busy fraction restored to the load in the same step).

## Gathers that never started

The audit twice found a tail still spread five minutes after cooling. First, ordinary moves of the cool siblings restarted the wait; such a tail
no longer moves. Then changes of leader did, so followers now keep the time too. That cluster shared its cores, and changed leaders up to 30 times a minute at a
low load. We suspect the busy fraction, which now counts only from a load of 300.

## Open

"Cold and slow" depends on which machines hold the tail: the last build failed 151,148, 0 and 75,768 of 556,000 inserts.
A cold start of the whole load on 600 modelled servers, with only 2 million records preloaded, failed 396,000 inserts in 9 s while
placement made 800 handoffs a second; the cause was not isolated. A leader that is three times slower cannot hand off before the clients' 5 s timeout.
