# Broadcasts for unavailable ranges

**Problem.** After all nodes had rebooted under load and 3% stayed off, 0.6.0 sent 42 to 209 broadcasts a second on 100 to 150 nodes, and used up to 2.7 times the CPU time
(model-run). A group without a quorum publishes nothing, and its replicas know only the buckets of their last checkpoint. Its index entries are therefore missing, or lead in a circle.
Each holder of such a page asked all nodes again as soon as its previous query had timed out, after 250 ms.

A broadcast cannot help here, and is not needed for the recovery either: a new leader publishes its buckets within a second. It helps only if a publication was lost.

| Option | Result |
|---|---|
| Exponential backoff per page | Not built. With K pairs of page and holder, doubling still leaves K / (t ln 2) broadcasts a second after t seconds. It also delays the available ranges of the same page |
| Two free broadcasts per page and named owner, then one per node every 1.5 s times the node count | 55 broadcasts in the 43 s that follow the first 18, on 24 simulated nodes. Most were second attempts for rarely read pages |
| The same, but one free broadcast once the node has refused any | Chosen. Under 40 in the same test, on four schedules |

The repetitions of all nodes together stay below 0.67 a second, whatever the number of pages. A broadcast that changes the entry for which it was sent is not counted, and neither
are those before a node joins, fails or returns. A holder that may not broadcast still fetches the page from another holder, twice a second.

On 100 processes under 3,840 inserts a second, with 18 of 200 groups unavailable after the reboot, successive 10 s windows from the start of the load had 22, 4.8, 1.1, 0.1 and 0.1 broadcasts a second (one run).
**So the target of under one a second holds only after about 30 s.** The first broadcasts of each holder and page take that long to pass. [A budget for the whole cluster](bugs/broadcasts-after-outage.md) now limits those.

That run shared four cores with its load generator, and its insert p50 was 2 s, against 13 ms before the reboot. Later runs point to the generator, whose writers share one thread at a lower priority than the servers.
On a busy host, 100 processes had a p50 of 1.9 s and `I/O thread busy` errors *without* any fault, while scans took 6 ms. Retries for unavailable ranges bring that thread closer to its limit.
On four cores, with 60 processes, 1,920 inserts a second and 12 of 120 groups unavailable (failed inserts count as slowest):

| Run | Writers' thread running, and waiting for a core: before | After the reboot | Insert p50: before | After |
|---|---|---|---|---|
| 1, at the lower priority after the reboot | 16% + 52% | 26% + 72% | 11.7 ms | 38.4 ms |
| 2 | 16% + 63% | 26% + 52% | 11.2 ms | 8.7 ms |
| 3, as 1 | 18% + 47% | 22% + 47% | 9.8 ms | 4.3 ms |
| 4 | 19% + 36% | 25% + 31% | 4.4 ms | 2.9 ms |

So the p50 rose only where the thread was saturated. The retries also raised the servers' CPU time by 10 to 40%. All four had under 0.5 broadcasts a second from 16 s after the restart.
In the simulator, whose CPUs are not a limit, a client's writes to available ranges took at most 2 ms while a third of its writes went to unavailable ones.

A first version answered a refused broadcast without the reply's `broadcast` flag. Shared look-ups take that flag as final, so they ran all their rounds and failed the waiters for other keys. An existing test found it.

**Cost.** If a publication of an *available* group is lost at all holders, and the first broadcast of each misses it too, the range waits for the next periodic publication, at most 60 s. [Owners now repeat a lost one.](bugs/lost-publication-hides-range.md)

**A range that waits for leases.** Its index entry names the group that withholds it, and that group's node asked the index, until the limit of forwards. The caller saw
`misdirected: no owner after 4 forwards` as its last error. Refusing at once would be wrong, since another group may own the range by now. The node refuses as `unavailable`, with the cause, when a request
returns to it with three or four forwards.

**Tests.** `UnavailableRangeTest`, `RefillLimiterTest`, `MembershipLeaseTest.RequestsForARangeThatWaitsNameTheLeases`.
