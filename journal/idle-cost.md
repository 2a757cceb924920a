# The cost of an idle node

**Problem.** 1,000 idle processes of 0.6.0 needed nine cores, and the membership lease had since added to that. The target was a third of 0.6.0's CPU time, with failure detection and failover as fast as before.
**It is missed.**

## Where the time went

A node woke 60 times a second, for about 110 us each time. No function exceeded 4% of the profile outside the scheduler and the loopback device: with many processes per core, every wake-up starts with cold caches. So the count of wake-ups is the cost.
An idle node syncs nothing but an occasional checkpoint.

| Per node and second | Wake-ups | Packets |
|---|---|---|
| Raft ticks, which a 50 ms grid shared with a memory check and the stall detector, each every 100 ms | 20 | 0 |
| Heartbeats of six groups every 300 ms, their replies, and TCP's acknowledgments | About 23 | 40 |
| Lease: 14 grants every 5 s | About 6 | 8 |
| Gossip | 4 | 6 |
| Timers of a second, and their worker threads | About 6 | 0 |

The split is derived from the protocols' periods and system call traces. Only the totals are measured.

## Changes

`bench/idle_cost.py`, three intervals of 5 s each. The builds of one table ran simultaneously on separate cores of a busy host.

| Added change | 100 nodes on two cores: CPU us per node and second | Wake-ups |
|---|---|---|
| 0.6.0 | 6,360 / 6,310 / 6,150 | 52 to 55 |
| The lease; its steps cached while the view is unchanged; an idle host skips ticks, and sends all heartbeats together | 6,000 / 6,220 / 5,950 | 60 to 63 |

| Added change | 60 nodes on one core | Wake-ups |
|---|---|---|
| 0.6.0 | 5,170 / 4,570 / 4,760 | 53 to 56 |
| The lease, and nothing of the following | 5,220 / 4,970 / 4,860 | 60 to 64 |
| The changes above; memory is checked only with large writes; timers of whole seconds share a phase | 3,780 / 3,880 / 3,680 | 57 to 58 |
| Events postpone the stall detector's timer; a postponed tick is cancelled first | 3,150 / 3,370 / 3,550 | 42 to 45 |

That is about 70% of 0.6.0's CPU time, and 67% of that with the lease.

**On 1,000 processes it is 70% too.** `bench/idle_cost.py --nodes 1000 --cpus 32 --settle-seconds 15 --interval-seconds 4 --directory /dev/shm`, one run of each build in turn, on an otherwise idle 32-vCPU AMD EPYC virtual machine:

| | Cores, in three intervals | Wake-ups per node and second | Packets |
|---|---|---|---|
| 0.6.0 | 4.97 / 5.18 / 5.04 | 48 to 51 | 45 to 50 |
| 0.7.0 | 3.33 / 3.77 / 3.52 | 36 to 41 | 49 to 59 |

Both were healthy within 70 s, of which the script waits 60. [The operator commands](control-plane-at-scale.md) were timed at that size too. Continuous `status` polling did not prevent a start there:
`bench/control_plane.py` polls from `init` on, and had 2,000 groups and its preload after 15 s. On 16 cores of a host whose other cores were saturated, neither build had become healthy within
150 and 200 s, and both elected about 150 leaders a second; nor had 400 processes on four cores, or 600 on six. So the likely cause of those elections is a lack of CPU time.

Our wrong guess was that skipping ticks would remove 17 wake-ups. By itself it removed none: the two 100 ms timers had hidden behind the ticks, on alternate phases. And Asio reprograms its
timerfd only for a new timer that is the earliest, so a postponed timer still woke the loop. The stall detector therefore has a timerfd of its own. The gain of the cached lease steps was not measured by itself.

**Skipped ticks.** Raft reports how many ticks would only count, and the host counts them when the next input arrives. A follower ticks normally from the first tick after an overdue heartbeat, so
every timeout is unchanged, and so is its protection against local stalls. Any message but an idle heartbeat ends the skipping for 2 s. Nothing on the wire changes.

**Costs.** On an idle node, checks that only poll, such as that for a duplicate id, run up to 250 ms later. The stall detector's margin for a late timer is 60 ms instead of 150.
A busy node allocates a timer per tick. It gains only the memory check and the lease steps, and sends no fewer packets.

## What a third would take

Messages are now over three quarters of the wake-ups. A follower can notice a silent leader within 600 ms only if it hears from it more often than that. None of these was built:

| Option | Estimated saving | Why not |
|---|---|---|
| Stop the heartbeats of an idle group, as CockroachDB's [proposal to quiesce ranges](https://go-mod-viewer.appspot.com/github.com/cockroachdb/cockroach@v20.2.0-alpha.1+incompatible/docs/RFCS/20160824_quiesce_ranges.md) does | Over half of what remains, which would about reach the target | A silent leader would be replaced only after gossip or a client had noticed it: seconds instead of 600 ms |
| Frequent heartbeats to one follower, and rare ones to the other | A fifth | The second must grant pre-votes while it has no recent heartbeat, which weakens the protection of a live leader. It would still miss the target |
| No replies to idle heartbeats | A quarter | A leader that can send but not receive would step down only after the next write |
| Renew the lease every 10 s | Under a tenth | A partition would stop the minority after 20 to 30 s instead of 25 to 30 |

The target concerns many processes on one machine. On a machine of its own, an idle node takes about a third of a percent of a core.
