# Dead nodes that return, and rollbacks during their removal

The storage of the nomination, the preference for voters and the rejoining of former members below were later replaced: see
[the old disk](bugs/old-disk-repeats-forced-recovery.md), [the learner](bugs/recovery-discards-newer-learner.md) and [the former members](bugs/k4-survivor-names-no-dead-node.md).

## Problem

`DeadNodeTest` reproduced three faults, each with 3, 4 and 7 nodes:

1. Two nodes removed with `--dead --accept-data-loss`, restarted behind a partition, returned an
   overwritten value and acknowledged a write. With 4 nodes, a client that had already written to the
   recovered group read that write back from them.
2. After 4,200 other tombstones and a restart, no node knew of the removal.
3. A survivor's disk was rolled back after the fence and before the first commit. The group returned
   an overwritten value, although the command had listed no range.

## Removed nodes that restart

A rebooted machine has no witness and needs all three replicas, so only process restarts matter. In a
cluster of three, two restarted nodes cannot tell "the third is down" from "the third has recovered
without us". No rule is both always safe and always available there.

| Option | Verdict |
|---|---|
| Two restarted replicas always wait for the third | Safe. After a crash of all processes, one missing node stops six groups at any cluster size |
| A lease, which the command waits out | Safety would depend on clocks, and two replicas could not serve for long without the third |
| Any running node vouches | It may have been cut off together with the pair |
| A majority of all hosts vouches | Safe if the removed nodes are a minority. It leaves the most common case open (two of three), and 1,000 restarting nodes would open 500,000 connections |
| **A verified voter, or a majority of a sample of 15 hosts that has at least three** | Chosen |

The floor of three alone would stop a three-node cluster after `kill -9` of all and a start of two,
which plain Raft survives. So two suffice when the third host *refuses* the connection for 2 s: they are
then not cut off from it. That is unsafe only if a majority of the cluster was removed, its machines
kept their witnesses, and the survivor is stopped when they start. The command's precondition excludes
that. Nodes that share a runtime directory, as those of `rpstore local` do, also lose their witnesses
when the removal is saved.

Two nodes that never stop cannot be told from a healthy group with a dead third member without a
clock. Clients that have seen the recovered group's route refuse their replies; the rest is the other
precondition.

## The rollback window

Binding the fence to the incarnations that the command had checked was the first plan. It would make
a process crash in the window need `--accept-data-loss`, and a snapshot changes the incarnation too.
The verified flag on every vote already says what the check wanted to know. So a fence now only
*removes* quorums until the survivors' first commit, and admits unverified survivors afterwards. The
check before the fence remains only for its error message.

`--accept-data-loss` used to apply to all groups of the node, for ever. It now applies only to the groups
that the command listed. The Spin model no longer assumes a time without rollbacks (1.8 million
states), and the old rule is its mutant `FINAL_AT_FENCE`. Making the fence final at the election passes
in the model, but only because a message there carries the whole log; a heartbeat does not.

## Two recoveries of one group

Our first version still let *every* replica of a listed group recover it. A member that had been replaced
while it was down returns with the old configuration, learns that both of its peers are dead, and elects
itself, beside the real survivor. Two lineages then share a group id, and each skips that id when it
confirms its ranges. We found this by rereading the confirmation; `FormerMemberTest` reproduced the second
election. The command now names one replica per group. The simulator had been publishing the node mode
directly, and now runs the command.

The command can still name a former member if the current ones are cut off and every reachable node has
restarted, so that gossip lacks the route. After the partition healed, that copy confirmed its range beside
the live group. Refusing the confirmation while another leader exists was not enough: the copy took the live
members as learners, and they discarded their logs. The command now starts no recovery while two other hosts
are silent. The confirmation would have waited for them anyway.

One silent host is enough if the survivor has missed a replacement. In seed 61000463 of 1e7b655, a group went from ABC to ABD while B was down, and received
a range. A was wiped and D paused. The command, naming only A, chose B, which let C rejoin with an empty log and won its vote. D later deleted the only copy of that range.
The operator had accepted a loss, but this one was avoidable: without the replacement, B would have waited for its other survivor. Checking the newest route in gossip
for silent voters would fail after a restart, which erases it. We tried three rules:

| The command waits for a single silent host | Result |
|---|---|
| If the survivor lists a running node that has no current replica | A review found the same loss with C stopped |
| Also if it lists a member that the newest route lacks | The loss remained if every reachable node had also restarted. `FormerMemberTest` reproduced it |
| **Always** | Chosen. No reachable node can tell that case from an unrelated failure, so no narrower rule exists. It also deletes the detection |

`repair` had the same fault: after a restart, it recreated an empty range whose only copy was on the one silent host. It now waits too.

The price is that an operator of a large cluster must start or name an unrelated node that is down. `DoesNotRecoverTheGroupASecondTime` had relied on one tolerated
host: its former member was down during the command. It now runs, cut off from the survivor. The test still fails if every replica may start the recovery.

## A survivor that was joining

In seed 80002918 of 81ea8a4, a group went from ABC to ABD while D was briefly cut off. A and B alone commit that change, so C deleted its replica while D was still a learner in
its own log. Then A and B were destroyed. D had nearly every record, but the command named only voters, and a learner cannot campaign. The group never recovered.
A test of the neighboring cases found a second one: with the joint entry, D could not be elected if C was dead too, since the outgoing half had no voter left.
Six of the eight cases in `NewMemberRecoveryTest` failed.

| Option | Verdict |
|---|---|
| Let `repair` recreate the ranges | Discards a copy that exists |
| Stay in the joint configuration until D has stored it | A dead D then blocks every further change. A timeout brings the case back |
| D writes a configuration entry by itself | It needs a new term, and would then win against a voter with a longer log |
| **The named replica campaigns with an amended configuration, and appends that as leader** | Chosen. It replaces one dead voter, and drops an outgoing half that is all dead. Voters compare its real log position |

A replica is amended only while the operator's command names it. Fences spread in messages, so deriving the permission from them would let two learners elect themselves.
The simulator now starts a replacement before some of its quorum losses. No model in `spec/` has this step.

The first version passed 3,500 such seeds, but [a review](audit.md#review-of-the-recovery-from-a-joining-replica) reproduced three faults, two of them new:

- It also named former members, which overruled voters whose nodes had merely started empty. No replica is named now while a voter's disk may return.
- `repair` took the group of a named learner for lost, and created a second owner. A named replica now counts as a voter in the survey.
- It required most voters in the learner's log to be dead, which fails after two replacements. One is enough.

The first of these fixes did not tell the operator that a group had been skipped. About one seed in 600 of 7e37cee named its lost nodes one at a time, and never recovered.
The command now lists those voters and asks to be repeated, as it does for a silent host.

[The ninth audit](audit.md#findings-a-repeated-removal-skips-a-group-that-has-a-copy) found two ways in which that repetition missed the group. The nomination is now stored under
every dead voter of the group, and a route is not withdrawn automatically while any replica remains. Its 561 random runbooks then lost no copy, against 12 before.
The simulator's seeds had found none of these four losses: after a quorum loss its checker accepts any loss of earlier writes, even an avoidable one.

## The route of a recovered group

A route's version is the log index of its configuration. A survivor that had missed a membership change
continued at a lower index, so gossip and clients kept the dead members, and `status` called the group
under-replicated permanently. Counting fences into the version was rejected, since replicas hold different
sets of them. A forced election now jumps to the next multiple of 2^32 terms, and that generation, which
is replicated with the log, leads the version.

## Found on the way

The command printed "Affected ranges: 0" for a group at risk. A restarted replica is at its checkpoint
until a leader tells it the commit index, so it does not list the buckets that it gained since. Keys
that no replica lists now count as unavailable and at risk whenever a group lacks a member and a quorum.

A writer whose three cached members were all powered off did not find the group within 30 s. It tried
another node only at every fifth attempt, and each attempt waited for a connection timeout. Its polls for
the route now go to any node once the members are unreachable.

## A client that did not learn of the fence

`ClientThatKnowsOfTheRecoveryRefusesTheOldGroup` failed after an unrelated change of the schedule, and
then on 8 of 40 other schedules. The client had written to the recovered group, yet accepted replies from
the removed pair, which was still running against the command's precondition. It had never been told.

Only replicas knew the fenced nodes, and the client's route came from gossip. Gossiped routes now carry
them, which leaves 1 of 100 schedules (`RPSTORE_SEED_OFFSET=13`).

Wrong guess for that one: the client had guessed the survivor and so got no route. Forcing a route into
such replies changed nothing, and was dropped. In fact the recovered group had handed its range off and
retired before the client's next retry, so the client never saw it. The client's refusal is a second line
of defence only; the precondition remains necessary.
