# Init: the cluster id is the first group's id

## Problem

Two first buckets in one cluster would mean two owners for every key. `init` may run twice, on several
nodes at once, or be interrupted, and before it there is no group that could decide anything.

## Options

| Option | Failure |
|---|---|
| The node with the lowest id initializes | Views differ during start-up, and that node may be down |
| Gossip a claim, and the lowest claim wins | A loser may have acknowledged writes already |
| Agree on a cluster id, then found the first group | A crash in between leaves a cluster with no bucket, and nobody can tell that from a first group that is unreachable |
| **Found a group, then agree on which group is first** | Chosen |

These were compared on paper. In the chosen order, founding has no effect that needs undoing: a losing
candidate is an ordinary empty group. Using the winner's id as the cluster id reduces safety to two local
facts. A group creates the first bucket only if its id is the cluster id, at most once by its own log,
and connections between different cluster ids are refused.

Paxos is therefore needed only to avoid two separate clusters. That matters, because its acceptors are
not a fixed set. Its quorum is a majority of the known nodes and a majority of the listening seeds, which
intersects for any two proposers with the same seeds.

## Wiped seeds

Three wiped seeds that list only each other look exactly like a new cluster. Only the old cluster knows
better, so it probes its missing nodes by address rather than by id, and a node refuses to initialize in
its first 2 s. This is why a local cluster takes over 2 s to start. If the old cluster is cut off during
that time, a second cluster is created, and the old one's data is untouched.

## What the tests found

- A wiped node founded a group with its own former id as a member, which was not yet suspected. The
  group could never start. A node now treats any other id at its own address as down.
- Such a group stayed in gossip for ever, as unavailable. A group is now published only once it has had
  a leader.
- The wrong guess was that gossip spreads the cluster id too quickly for its durability to matter. The
  random simulator destroyed the initializing node 0.2 s after `init`, and left records in a cluster that
  counted as uninitialized. The id is now on two members' disks before the first bucket exists.

## Founding the other groups

All nodes found their groups at the same moment, with no knowledge of each other's choices. Random
members would give 2 + Poisson(4) memberships, about 14 on the unluckiest of 1,000 nodes. Instead the
members are consecutive on a pseudo-random ring that every node computes alike, one ring for each of a
node's two groups, with zones interleaved. Thirty simulated nodes in three zones get exactly six each.
