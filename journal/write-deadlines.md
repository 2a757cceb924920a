# Write deadlines in the leader's clock

## Problem

A put that had ended as `outcome_unknown` could overwrite a later, acknowledged write ([expired-write-lands-after-pause](bugs/expired-write-lands-after-pause.md)).
Nodes added up the waits that they could measure. None can measure a delay in the network, or a pause between its last check and its send.

## Options

| Option | Objection |
|---|---|
| A deadline in wall time | One wrong clock refuses every write, or admits late ones |
| The client revokes its request before it returns | The leader is unreachable exactly then |
| A version with each record, and conditional puts | It changes the block format and the interface, and erasures need lasting tombstones |
| **A deadline in the leader's own monotonic clock** | One more round trip for a client's first put to a leader |

## Design

Each reply carries a clock id and a reading. The leader took the reading before the client received it, so the client knows a lower bound of the leader's
clock at any later local time. It sends that bound for its deadline, with a tenth of the interval subtracted, since a time daemon may slew a clock by several percent.
The leader checks it where a mutation gets its position in the log. Forwarders and relays pass the fields through, even those of 0.6.0, so no version gate is needed.

- **The clock lives for one term,** not for the process. Since 0.8.0 it is the boot clock, and [a suspension invalidates its samples](bugs/suspended-leader-admits-late-put.md) even if no election follows.
- **A put or an erasure with another clock id is refused** before the log, with a sample, and resent at once. With a timeout of 5 s, a sample lasts about 45 s.
  A credit carries a sample too, or a large request would be uploaded twice.
- **A write that a handoff has held is checked again,** because it gets a new position.
- **A request has the deadline of its earliest call.** A call with an earlier deadline than the first does not join the request, or one HTTP caller could make those of others fail.
- **`outcome_unknown` waits for the deadline of the last attempt.** It used to be returned early: after a final refusal, or 250 ms before the timeout. An attempt's
  deadline is at most two minutes away, so a timeout of days does not become a wait of days.
- **An insert costs no round trip,** except [after an erasure](bugs/expired-write-lands-after-pause.md). It carries a deadline only if the leader's admission would have refused so long a wait anyway. Otherwise a request with one old
  and many new inserts would be refused in an overload, and resent without pacing.
- **HTTP takes a wall time,** by the node's clock. A duration would start again when the delayed request arrives. With the parameter, an insert requires the clock too.

## Wrong guesses

- A table of samples by group seemed enough. A client without an image (`addressing broadcast`) never knows the group, and would fetch the clock forever. A refused write
  therefore keeps the refusing leader's sample itself.
- "Read the key back" was the documented remedy. An entry that was appended in time may commit after that read. Only a later *write* is sure to follow it.

## Measurements

One machine with a load average near 80 on 32 cores, three nodes, 200-byte values.

| | Client of 0.6.0 | New client |
|---|---|---|
| Bytes per insert, request and reply, without TCP | 343 | 373; 345 with nodes of 0.6.0 |
| Messages for 1,000 inserts | 1,000 | 1,000 |
| CPU seconds of the same nodes for 45,000 inserts, three alternating runs | 4.57, 5.11, 5.27 | 4.36, 4.96, 5.34 |

The history checker now rejects an unanswered put or erasure that is ordered after a write that began once it had returned. It agrees with an exhaustive search on every
valid one of 60,000 random histories. It can miss a late write that follows another unanswered one. In 300 simulator seeds, leaders refused 278 requests as too late.
A leader that is suspended and keeps its term, because no other quorum exists, admits a write late by that long. The simulator therefore allows the longest total time for which
one node's clock was frozen. It first dropped the rule for such seeds, which were nearly half of all.

On real processes, behind a proxy that stalls connections for up to 3 s, with paused and killed nodes and constant handoffs: the client of 0.6.0 left 150 of 12,414 keys with a late
write, and the new one none of 39,355, also with `addressing broadcast`, through drained nodes of 0.6.0 and over HTTP. On one hot group with relays, it was 51 and none.
