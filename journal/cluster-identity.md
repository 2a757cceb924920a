# Binding clients and nodes to a cluster

## Problem

Three failures of 0.4.0 had one cause: an address stood for an identity.

- A client adopted the cluster id of the first node that it reached. With one of three seeds in another cluster, 9 of 30 scans
  returned that cluster's records, and 9 of 30 inserts went there.
- A cluster probes its dead members' addresses, and an empty node adopted the id of any caller. It then received replicas.
- A route's members were replaced only by a higher version, which an address change does not produce. An open client failed 15% to 40% of its
  writes after a node moved to another port.

## Clients

| Option | Cost | Result |
|---|---|---|
| Require the cluster id | None at run time | Breaks every existing program. Kept as an option |
| Send the first request at once, and compare the seeds meanwhile | None | The write is already in the wrong cluster |
| Ask all seeds | 30 connections per client with 30 seeds | Too many for 5,000 new clients |
| **Ask three, and proceed when two agree** | One round trip, and up to two more connections | Chosen |

The three are drawn at random, since the first three of a shared list would receive every client. The 250 ms for a second answer start at
the first answer. Counted from the start, they would let one fast foreign seed win whenever connecting takes longer than that.
Votes count per node id, so two names of one node are one vote. The transport answers the ping itself, which needs no role.

Two mistakes that tests found:

- **A bound client still sent `status` to an uninitialized seed,** because the transport lets a zero id pass. Once empty nodes were no longer
  absorbed, such a seed could stay for good, and it reported one node and no cluster. Operator commands now skip it.
- **The client forgot which seeds had answered.** With 17 of 20 seeds gone, it was bound after 250 ms and then spent its timeout on
  eight dead ones (`ShrinkingUnderLoadRetiresSurplusGroups`, on 2 of 13 schedules). Confirmed seeds and learned members now win ties.

## Joining

"Only from a reply of a `--join` address" is too strict in two cases:

- The first node often has no list, and `init` may run elsewhere. Trusting every node that it already knew would reopen the hole: a new node whose list
  names both a member and the stray node introduces them. So the exception is the id that the node was asked to accept in `init`'s Paxos round.
- If all seeds lose their disks, their shared list names no member. They would accept a second `init`, and all clients would then see an empty cluster. So a
  caller with an identical list is trusted.

## Addresses

A version per address would order the updates, at 3 bytes or more in every route of every IAM. It is not needed: node entries already have versions in gossip,
so servers fill in the addresses from those, and a client takes the latest that it hears. A node whose gossip lags can set a client back for one retry.

## Duplicate ids

Two processes with one id refute each other's gossip entry forever. A different address alone is no evidence, since a node that has moved sees its own old
entry. So the node calls that address with its own id as the expected recipient, and the reply's advertised address excludes an alias of itself. Neither process
stops: nothing says which is the copy, and stopping the original would lose the newer disk.
