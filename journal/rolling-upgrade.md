# Upgrading without a stop

## Problem

Every release up to 0.6.0 needed all nodes stopped, all clients replaced at once, and had no way back ([server-deletions](server-deletions.md)).
The fixes of 0.7.0 need new log entries, segment files and messages, and 0.6.0 was not written to meet them:

| 0.6.0 receives | It |
|---|---|
| A frame of version 5 | Refuses it, so the frame version cannot rise |
| A hello of version 5 | Serves it, so the hello can state a capability |
| An unknown field of a logged command | Ignores it, and its replica diverges silently |
| An unknown command | Stops |
| An unknown mutation kind or node mode | Misreads it |

## One version, raised by an operator

| Option | Verdict |
|---|---|
| Negotiate each format with each peer | Rejected. A log entry outlives the connection, and reaches members that join later. It also gives no way back, since nothing says which formats a disk has |
| Switch once gossip shows only new nodes | Rejected. The way back would end at the restart of the last node, when nobody has seen the release work yet. Gossip is also stale after a rollback |
| Agree on a majority | Rejected. A silent node of the minority may hold a replica, and may return with 0.6.0 |
| **Two phases over all nodes, started by `upgrade finalize`** | Every node first gives up 0.6.0 durably, and only then does any use a new format. A silent node blocks the command, which costs nothing: the cluster serves meanwhile |

The command has no state of its own. Each survey carries the stage to save, and each report the stage that is saved, so a pure function of
one survey gives the next step. That reuses the surveys' relays and timeouts, and a repetition is the recovery.

## Decisions

- **The stage is the format version of `identity`.** It is the first file that 0.6.0 reads, so 0.6.0 refuses before it changes anything. One
  version was not enough: a prepared node must keep the old formats, and a finalized one must not lose its gate with a damaged `membership` file.
- **The published version is a field of every gossip message, not an entry of the table.** An entry can arrive seconds after the cluster id, and a
  new node could take a replica with a low gate. The field arrives, and is saved, with the id.
- **The gate rises before `identity` is saved.** Waiting for the disk would let a node with a full disk serve by the old rules. A node that took part is
  prepared by then. One that joins later has version 4 for the duration of one write, and its peers refuse 0.6.0 anyway.
- **A node that has not joined has a low gate,** since it cannot know its cluster. So even in a new cluster the first group elects its leader before the
  gate rises, and every gated feature must handle a rise at any time. `init` decides the version together with the cluster id.
- **A prepared node still accepts nodes of 0.6.0.** Refusing them would close the gap below, but an interrupted command would then partition a node that goes back.
- **Refusal is checked on each frame,** since connections outlive the rise. It needs a node id in the hello, so clients are exempt.
- **Logging the version aborts undecided handoffs.** Otherwise the chunks of one handoff could have two formats. It costs each group at most one retry of each open handoff.

## What remains

An empty node of 0.6.0 can join between the last survey and the publication, and get a replica. The finalized nodes then refuse it, its group does not log the version, and
it is replaced like a node that is down. Because requests travel with the handshake, such a node can still receive messages in new formats, but none of its answers counts.

Nodes that gossip has forgotten, because another node took their address and no group names them, are not asked. If one returns with 0.6.0, it is refused.

## Testing

The simulator runs one build, so its "old" nodes only negotiate as 0.6.0 does. That tests the protocol, with a power loss at each of seven steps, but cannot show
what 0.6.0 misreads. `tests/cluster/test_rolling_upgrade.py` therefore runs the real program. To stop the command at an exact step there, it puts a directory in
place of a node's temporary `identity` file.

To check that these tests can fail, the gate was forced open for segment parity, and then for verification records. Each time the rollback and the mixed cluster under faults
failed, because replicas on 0.6.0 never caught up. The upgrade under load passed both times, so a test without a rollback or faults would have missed them.

The simulator's profile `upgrade` found one fault of the command, in 2 of the first 200 seeds. A survey adds the voters that gossip has forgotten, and gave them the mode `active`,
so a dead one blocked the command until its group was recovered. The first guess, that the simulated operator lacked `--accept-data-loss`, was wrong. A survey now has each node's real mode,
and the operator does not pass that flag, which could hide another fault.
