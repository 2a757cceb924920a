# Verification records

## Problem

A witness proves that a disk has not gone back since the witness was written. It cannot know of a run elsewhere. A copy of a data
directory became verified and acknowledged a write with one member. The original then returned with its own intact witness, formed a
quorum with the lagging third member, and the write was lost without a message ([k11](bugs/k11-cloned-node-splits-group.md)). An old disk with a
runtime directory that was renamed away and back is the same case ([k7](bugs/k7-restored-witness.md)).

We had argued that no rule could refuse this. That was wrong: the copy starts unverified, so its verification entry commits only on *both* other voters.
The lagging member has that entry, and we had ignored it.

## Design

A `Verification` is the position of the entry that verified a run, and that run's incarnation. The replica keeps it in its witness and sends it with every
message. Each log keeps the latest one per member, and a receiver drops a message with an earlier one. Dropping a message cannot break Raft, so no quorum rule changed.

| Question | Chosen | Alternative, and what refuted it |
|---|---|---|
| When does a record count? | When appended | When applied: the lagging member may never learn of the commit (mutant `RECORD_COUNTS_WHEN_APPLIED`) |
| Where does a replica's own value come from? | Its witness | Its log: an original that catches up would adopt the copy's value (`POSITION_IS_TAKEN_FROM_THE_LOG`) |
| Is every entry recorded? | Only if the sender has no witness value | Always: a replica that awaits its restart confirmation supersedes its own witness, and a second crash needs all three (`EVERY_ENTRY_IS_RECORDED`) |
| A repeated entry for one incarnation | Does not raise the record | Raising it supersedes the run that the first entry verified (`REPEATED_ENTRY_RAISES_THE_RECORD`) |
| What does a superseded replica do? | Clears its flag in place | The first design reopened it. That replays the log and gains nothing: the log and the vote stay either way |
| Where is the value stored? | A second mapped file | Growing the witness changes its ctime, which would unverify every replica at the upgrade |

## What the implementation added

- **A replica checks its own log.** Filtering at the receiver is not enough. In a log exchange, the original could relay the copy's entry to a follower
  that does not have the record yet, and commit it without the third member. So a replica that appends a record which supersedes it is unverified
  before it acknowledges anything (`OWN_LOG_IS_IGNORED`).
- **Barrier requests are filtered too,** not only replies. A reader counts its own answer.
- **Members without a record get one.** Otherwise a copy from before the upgrade would stay undetected for good. The obvious entry, with its own position, would
  supersede the member's witness until the member had applied it, and a crash in between would need all three (`MISSING_RECORD_GETS_A_NEW_POSITION`). The entry therefore
  repeats the member's present value. All such values have the founding position, so the incarnation tells two of them apart (`ONLY_POSITIONS_ARE_COMPARED`).
- **Accepting any message with the record's incarnation** would have been a simpler rule for repeated entries, but is unsafe. After entries for the original, the copy and the original again,
  one member would count the original and another the copy, and each could elect a leader in the same term.
- **Divergence without a fence.** An append that contradicts a committed entry was ignored, since a deposed leader can send one. Such a leader cannot have *committed* that
  index, so an append whose commit index covers it proves a loss. The replica then retains its copy.
- **A lock on the witness.** Two copies that [shared one](bugs/shared-witness.md) had the same verification.

## Cost

About 20 bytes per Raft, barrier and probe message, and three entries per new group. A client of 0.6.0 cannot compare a follower's value, so its leader reads take an ordinary barrier
once the upgrade is finalized. A run whose verification spans both a change of leader and the finalization may be verified twice.

## Evidence

- `spec/verification_records.pml` has 2.8 million states, and nine mutants that fail. With four incarnations instead of three it passed too, in 14.7 million states.
- With the comparison disabled, six Raft tests and three group tests fail.
- The first version of the randomized Raft test with copies passed with the comparison disabled: copies were replaced before they had been verified, and no member was cut off at
  the right time. It now waits for the verification and cuts off the leader, and the disabled build fails at seed 39.
- The simulator's `copied_directory` fault had the same weakness: with random isolations, the disabled build passed 60 seeds. It now cuts off one member of a used group
  while the copy runs, and the other when the original returns. The disabled build fails 2 of 108 seeds from 1000, and the real one passes 200.
- On real processes, 0.6.0 returns the overwritten value in `test_original_loses_no_write_of_its_copy`. A first version of that test proved nothing: on one machine, the copy's start
  deletes the witness that its directory names.
