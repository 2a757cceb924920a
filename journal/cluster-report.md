# One classified cluster report

## Problem

A model-run review of 0.6.0 placed 16 of 43 known issues in recovery, settings and node commands, and traced them to concepts that no module owned.

- `src/server` had 13,300 lines, of which 4,000 served data requests.
- A group was available if a display string was empty. To list a group as at risk, `node remove --dead` wrote "an intact quorum" into a copy of a node's report.
  Other commands erased groups from their copy to steer the bucket listing.
- "Every group is known" was decided in four places, and six more functions classified the nodes that had not answered.
- Each decision read the live `Membership`, so no unit test could call one, and one command could see two views.

## Decision

`ClassifyCluster` turns a `MembershipSnapshot` and the nodes' reports into a `ClusterReport`. Commands get a pointer to a constant one.

| Result | Values | Replaces |
|---|---|---|
| `NodeState` | responsive, exiting, unresponsive, restartable, dead | `IsNodeLost`, `MayNodeReturn` and the tests of a node's mode |
| `QuorumState` | available, orphaned, awaits a forced recovery, awaits voters, electing, awaits restart confirmation | The display string, `IsRouteOrphaned` |
| `Completeness` | A proof by hosts, a proof by keys, and whether either holds | `CheckEveryGroupIsListed`, `HasOwnerlessKeys`, the digest test of the coverage search |

`PlanRemoval`, `PlanDrain`, `PlanStop` and the preconditions of `repair` are functions of the report in `src/recovery/plan`, with table tests that run in milliseconds.
A command that works on some of the groups takes a `GroupSelection`. The libraries' dependencies are listed in their `CMakeLists.txt`, and have no cycle.

## Alternatives

- **One boolean for completeness.** It would have removed refusals. A drain may rely on either proof. A confirmation of ownership needs the proof by hosts, since a hidden group may hold a
  newer copy of a range that nobody serves, and only it may rely on a removal record. So the result names both proofs, and each rule is written once.
- **A `has_quorum` field on the wire.** Nodes of 0.6.0 would not send it, so the string would have stayed as a fallback. They already list their voters exactly while they have no quorum, which is
  the same fact as data.
- **A class with accessors.** A constant structure is as immutable for its users, and tests can still build a partial one.

## What still reads the live view

Three checks must see changes that follow the report, and take the current digest as an argument: `repair` waits for the leases of the nodes that it has just declared dead,
a forced recovery refuses if a node has joined since, and a drain counts the remaining hosts after they have saved its mode.

## Outcome

The 530 simulation tests of commands and recovery passed unchanged. One known issue closed: [concurrent-drains-leave-two-nodes](bugs/concurrent-drains-leave-two-nodes.md).
The expectation that one classification would close more was wrong. [plain-dead-needs-flag-after-restart](bugs/plain-dead-needs-flag-after-restart.md) and
[retention-unconfirmed-in-outage](bugs/retention-unconfirmed-in-outage.md) are limits of what the answering nodes can know, not differences between rules.
