# The client's half of flow control

In 0.4.0 each write retried by itself, and a client guessed the servers' capacity from latency. On 600 servers, 256 bulk loaders
stopped a group for two minutes, and polls for a new leader multiplied a cold start's traffic by eight. This replaces the congestion windows,
the stall estimate and the three budgets of [client-writes.md](client-writes.md). [write-rule-ablation.md](write-rule-ablation.md) later removed some of these rules.

*Model* is the [fleet model](fleet-model.md), seed 1. *Real* is three processes on a 32-core machine at a load average of 30 to 80, so
its rates are noisy. Figures are single runs unless several are listed. The servers changed during this work too, so only figures in one table row or
sentence are comparable.

## One queue per group

The choice of a recipient, the backoff and the look-ups belong to the group. A failing group thus gets the same traffic however many writes wait for it, and
what has queued leaves as one request.

The earlier entry rejected joining writes, because a first-send time must never rise after an unanswered attempt. The parts of a request now keep their own times,
and the request carries the oldest and the newest. Range erasures and parts over 5 s old travel alone, since their refusal would hit the others.

- Real, one client with 512 single inserts pending, alternately: 37,600, 43,300 and 37,900/s with 0.4.0; 86,900, 60,500 and 59,200/s now.
- With one queue, a small write waited for the credits of its own client's bulk load. Large parts now have a second queue.
- A denied mutation failed the valid ones of other calls in its request, until a review found it.
- The price: a combined request is routed by its first key. A key that has left a group without a quorum is found only once it leads a request.

## Credits

| 256 loaders, 2 s timeout, links of 200 Mbit/s | 4 loaders | 256 loaders |
|---|---|---|
| Model, 0.4.0 | 47,600 records/s | 0, and 7 leader changes |
| Model, credits | 54,100 | 49,100 (91%); no leader change, no unknown outcome |
| Real, in network namespaces with `htb` and a 200 ms `bfifo`: seconds for 2.5 million records, alternately | 24.3, 25.4, 23.0 | 26.0, 26.6, 27.4 (94%, 96%, 84%) |

The loaders keep 1.15 million records pending, so below 576,000 records/s most batches cannot finish within 2 s under any design. They are refused unsent.

- **No query for the outcome before a large resend.** It was planned, but the model's 256 loaders resent no unanswered large request in 25 s.
  A resend also needs a new credit, and that request follows the original payload on its connection.
- **Waiting for a credit looked like a stalled leader,** which caused 7,880 look-ups in 15 s. The wait now counts as a stall only beyond twice the previous one.
- **Oldest write first.** In order of arrival, a write that needed a second credit queued twice. With 20 loaders and a 5 s timeout, ordering by age cut the refused records from
  336,000 to 135,000 at the same goodput. With 64 loaders on 12 servers it changed nothing. It first starved some loaders completely: those that start together
  also expire together, so the same ones always won. A queue now keeps the age of its refused writes until it gets a credit.
- **Early shedding hurts closed loops.** Four loaders had as many refused as stored records when batches were refused after a fifth of their timeout, and an eighth as many in the final build.
  Only single mutations are shed early, and only once one has waited in vain for most of its timeout.

## Retries and look-ups

`cold-start-small` before bulk look-ups existed, so every variant collapsed. The column shows what a collapse costs: peak messages a second for 12,000 inserts.

| Client | Messages/s |
|---|---|
| 0.4.0 | 99,000 |
| One look-up per stalled group; 10 tokens a second; timeouts resend freely | 338,000 |
| No tokens from time; one free look-up per client; none for a while after three nodes ignored one | 56,000 |

The wrong guess was that one look-up per group is cheap. A writer of any route has a stalled request at dozens of groups. Resends after a timeout were then put
under the same budget, which was not measured by itself.

Four mistakes that fault tests found:

- Timeouts that double per group reached 12 s in a long outage, so one lost request blocked a healed group. They stop at half of the client's timeout.
- A paused leader that resumed sent a long `retry_after` for old requests, which held back the writes to its successor.
- "The leader is active" described the key's new owner, and delayed the look-ups for the old owner's dead leader.
- After a zone failed, each look-up asked the same dead relays first.

## `retry_after` per group does not slow a client of a large cluster

On 60 real servers at 600,000 offered inserts/s, 87% of the replies were paced, yet each server still took 4,800 requests a second: there were 120,000 pairs of a client and a group. On 600
servers a pair has one request in 20 s. So while many groups pause a client, its pauses and requests share 32 slots.

Model, 30 servers, 300 `any-route` writers, 200,000 inserts/s, seconds 6 to 10:

| Variant | Stored/s | Messages/s | Scan p50, smallest class |
|---|---|---|---|
| One request at a time per paced group | 141,000 | 54,000 | 524 ms |
| And the slots | 151,000 | 51,000 | 180 ms |
| And servers pace by node, up to 2 s; a `retry_after` raises the stall threshold (**chosen**) | 148,000 | 40,000 | 12 ms |
| And no timeout at a node that has just answered slowly | 154,000 | 40,000 | 10 ms |

The last row is within the noise, and was removed. Scan p99 in the chosen row is still 211 ms. 2,000 new clients that offered 100,000 inserts/s to three modelled
servers stored almost nothing in 20 s; that run predates bulk look-ups and this table.

## Sequence numbers

They were assigned at the call, so a large or stuck call held the low-water mark of every group. They are now leased when a mutation is sent, and released at its
result or certain refusal. A request lists the eight longest finished intervals of at least 256 numbers, so a client with few writes lists none.

Real: one `Write` of 400,000 records stored all of them in 1.8 and 2.7 s, while another client waited at most 30 and 91 ms. 0.4.0 was measured at 261,214 stored, and 9 s of refusals for others.

## A saturated I/O thread

**Deleting the admission queue altogether failed.** With plain posting, 320,000 offered writes a second returned after up to 13 s with a 5 s timeout: one iteration starts all that arrived in
the previous one. Real, 104 clients on one thread, 2 s timeout, glibc's allocator:

| Variant | Stored/s of 80,000 | Of 320,000 | Longest call there |
|---|---|---|---|
| Turns of 1 ms; late calls are refused on the I/O thread | 46,100 | 5,700 | 0.9 s |
| Turns of 20 ms, whose writes share requests | 78,400 | 8,000 | 3.1 s |
| Refuse on the calling thread once calls have waited 20% of the timeout, with hysteresis | | 31,800, 27,000, 28,100 | 2.9, 4.1, 4.3 s |
| The same at 5% and 4,096 waiting mutations, without hysteresis | 77,300, 80,000, 80,000 | 30,600, 37,700, 53,700 | 3.3, 2.5, 1.9 s |
| **The same at 16,384** | | 50,500, 72,000, 79,400 | 2.2, 1.9, 1.8 s |

In the first two rows the thread spent its time on the allocator's lock, freeing what the caller had allocated. The fourth refused writes at only 20,000/s after the thread was
descheduled for 250 ms. The last ran on a quieter machine, so it is no faster than the fourth by itself. Every refusal still costs the thread a callback, which is why goodput falls.

## What the deletions cost

| Deleted | Cost |
|---|---|
| Staged cache prefetching, which relied on the layout of `std::map` | Client CPU per insert with 1,000 writers rose from 24.1, 23.8 and 22.9 µs to 28.0, 28.7 and 29.8. That includes the new queues' allocations; prefetching alone was [measured](load-generator-cost.md) at 4% of the total |
| Packet sharing | None: combined requests make a deep pipeline faster, and lower its client CPU from about 6.1 to 4.7 µs per insert |
| Congestion windows | A client no longer reacts to delay alone, except by keeping two requests in flight per slow group |
| The poller | None. The probe of an unreachable leader stays: without it, a client that cannot reach a leader waits for a timeout every 3 s |
