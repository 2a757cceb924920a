# Resuming after a power loss without the machines that stay off

## Problem

A reboot erases the witness, and an unverified replica counts only in a quorum of all three. After a reboot of 600 processes of which 12 stayed off, 70 of 1,200 groups
were unavailable, 68 of them with two intact replicas running. With a zone off, all were. The only remedy was `node remove --dead --accept-data-loss`, which gives up
machines that will be back in an hour.

The rule itself is right: two survivors have the same files whether or not one of them is an old copy that lacks a write which only the absent member shares
([b11](bugs/b11-reboot-needs-flag.md)). The missing fact is known only to the operator, so `node confirm-disks` takes it from there, and checks what it can.

## How an authorized voter counts

| Option | Result |
|---|---|
| Mark the replica verified | Rejected. It would answer reads before the group has a leader, and would have no verification record, so a copy of its directory could not supersede it |
| A flag in each Raft message | Rejected. The flag of a cut-off original stays valid after a copy has been verified. The model loses a write that way (`AUTHORIZATION_OUTLASTS_A_COPY`). A timeout would hide that, and make a quorum rule depend on a clock |
| Each voter gets the list of authorized runs | Chosen. No message changes, and a voter drops a run from its list when it appends the verification of another run of that node |

The voter raises its term when it takes the authorization. Raising it only for elections that need the authorization looked less intrusive, but a leader of the old generation could then
count an authorized acknowledgment.

A new generation made a late replica retain a copy whenever it needed a snapshot or had been replaced, as after a forced recovery. With a zone off, that pins every replica of the zone.
The term history shows whether its log is a prefix of the group's. That does not suffice after a forced recovery, which can drop buckets, so an authorized generation uses the upper half of its terms.

A snapshot starts a new run. A voter that is far behind therefore loses its authorization halfway, and the command surveys and authorizes until nothing can progress.

## Where the mark of a loss is stored

The evidence of a damaged log is the group's tail in the newest batch, and the first batch of the next start replaces it. A flag in the checkpoint would have to be written before that,
for each group and also on a full disk. The mark is instead a record *in* that first batch, and afterwards a field of Raft's hard state. It needs no extra sync.

An empty log file means that an operator has declared it lost. It stayed empty until its reuse, and would have marked every later start, so the start now fills it.

## Detecting an old disk

| Option | Result |
|---|---|
| A gossip entry per node with its position | Rejected by arithmetic. 1,000 busy nodes that publish every 3 s make each node merge and relay 333 entries a second, and rewrite its whole view |
| The leader sends the followers' match indexes with its appends | Rejected. It is exact to one round, but the dangerous case is a lagging survivor, which by definition has missed those appends |
| The members of the node's groups save it | Rejected for the same reason in small clusters, and followers have no other traffic with each other |
| Eight successors save it | Chosen. Eight calls and one small file write per node in 3 s under load, at any cluster size, and none when idle |

Comparing only with the recovered sequence fails after repeated starts, which a returning power supply produces: each adds 2^32. The node therefore keeps the recovered
sequence of its last 64 starts, and reports a run only after saving its start. The observers do not depend on who is up, since a temporary one would keep a value from an abandoned history, and
refuse the right disk months later.

The detection lags by up to 6 s and needs a running observer. In three nodes with one off, the only observer is the lagging member. That is why the command stays a statement.

## Checks

The first Spin model let every replica reboot at any time. It had 9.3 million states and took 240 CPU-seconds with its mutants; one reboot of one or all replicas leaves 0.7 million and 14 s.
A mutant that cleared the mark at the first append passed in the larger model, whose appends carry the whole log. It was dropped: the code clears the mark only at verification.

The simulator's profile `site-power-loss` found one fault in its first 960 seeds. Run 10 ms after an outage, the command saw leaders that still reported a quorum, and returned success for groups
that were about to stop. It now requires each group to be seen once with a leader, two verified voters and a lease. Another 900 seeds passed.
With the planted bug `authorize_lost_log`, 5 of 16 seeds return a stale read.

The observers also notice many memory snapshots, and log an error. They revoke no verification: the replica has usually voted before their answer arrives.

## Measurements

`bench/control_plane.py --scenarios power-loss zone-loss zone-reboot`, one run each, with the data on tmpfs of a 32-core machine that had other work. The 600 processes had 16 cores of their own.
The time runs from the start of the command until `status` shows every range available. The target was 30 s.

| Outage | 150 processes: groups that waited | Time | 600 processes: groups that waited | Time |
|---|---|---|---|---|
| All reboot, 2% stay off | 18 of 300 | 0.8 s | 72 of 1,204 | 2.8 s |
| All reboot, a zone stays off | 300 | 0.8 s | 1,204 | 15.9 s |
| One reboots while a zone is off | 6 | 0.9 s | 6 | 6.3 s |

With 150 processes, the checked load ran from before the outage until after the command. No request failed that was issued a second or more after the command's start, and the read-back found every record.
The late machines retained three copies in all.

With 600, the load had ended before the command began, so those times are without load. These later runs had the checked load from before the outage until after the command,
on an otherwise idle machine of the same kind. Each is one run, and each read-back at 600 found every record. At 1,000, a time limit ended the script before its read-back.

| Outage | Processes; cores | Groups that waited | Time | Requests failed only if issued within | Retained copies |
|---|---|---|---|---|---|
| All reboot, 2% stay off | 600; 32 | 72 | 1.6 s | None failed | 0 |
| One reboots while a zone is off | 600; 32 | 6 | 1.8 s | None failed | 0 |
| All reboot, a zone stays off | 600; 16, beside a second cluster | 1,200 | 17.7 s | 11 s of the command's start | 1 |
| The same | 1,000; 32 | 2,000 | 12.5 s | 10 s | 1 |

An old disk was tested only on four processes and in the simulator.
