# Ownership after a forced recovery

## Problem

`node remove --dead --accept-data-loss` can roll a group back to before a handoff. The survivor then
served a range that another group owned, and both acknowledged writes until an operator ran
`rpstore repair`, which deleted one side. The operator had accepted the loss of old writes, not of
new ones.

## Options

| Option | Verdict |
|---|---|
| Freeze waits until all six replicas know of the attempt | Stops every move of a group while one of its nodes is down. It also fails when the survivor's disk is an old copy, which is the other reason for `--accept-data-loss` |
| `repair` afterwards (the first version) | Two owners until it runs |
| Each target remembers what it received from each source | Unbounded, since a survivor can be arbitrarily old, and lost when the target retires |
| Ask the index pages | They are hints |
| Withhold everything, and confirm it against all other groups | Chosen |

The chosen rule adds nothing to a write or a handoff. Its price is paid only after a forced recovery:
the ranges stay unserved until the group has a second replica and every other group answers.

## Decisions

- **The election detects the recovery, not the command.** A leader whose votes are a quorum only
  because of fences marks its no-op. That is exactly the case in which its log may be incomplete, and
  no gossiped flag is involved.
- **A fence no longer shrinks a read barrier's quorum.** A sole survivor used to pass barriers alone,
  between its fence and its election.
- **Withheld buckets are a second table,** so every existing ownership check refuses them unchanged.
- **The replies are no snapshot.** A range can move from a group that has not answered to one that
  has. Repeating the listing until it is stable never ends under `scatter`, and stopping all handoffs
  needs a log entry in every group and a way to undo it. Instead the leader first collects each
  group's handoff count, and a group also reports what it has handed off since that count (from the
  last 256, in memory).

## Wrong first versions

Each is a mutant of `spec/forced_recovery.pml`, except the last. Without a mutant it passes with
two recoveries and two handoffs (624,653 states) or three (9.3 million).

- Withholding only owned buckets. A target that lost an activation and a later handoff still holds
  the range prepared, and a repeated decision activates it.
- Letting a source take back a range that its target reports lost, as the first version did. The
  target may have passed it on.
- Confirming the higher of two withheld copies at once. The model instead requires that nobody else
  stores the range, so the lower copy is deleted first.
- Accepting old messages. A recovered target has forgotten which attempts it has seen, so it learns
  each source's last attempt number with the claims.
- Ranking a prepared copy by its new epoch. It then beats a source that aborted and accepted more
  writes, which loses data although no disk was stale.

## `repair` reported success with ranges left ownerless

Four of 87,530 seeds ended with a scan that could not cover its range. No further write was lost: each had lost a quorum, and `repair` had returned `ok` without
recreating the lost ranges. A change is made only if four listings in a row plan it, and it is identified by a description that names the adopting group. When groups
were founded or retired meanwhile, the passes chose different groups, the plan became empty, and an empty plan meant success. Our first guess, a client stuck on a dead route, was wrong.

| Option | Verdict |
|---|---|
| Identify an adoption by its region alone | Misses the other path that one seed showed: a gap that is skipped because an open handoff overlaps it |
| Repeat until one listing has no gap | A listing is no snapshot, so a large cluster may never produce one |
| **Repeat until every key has had an owner in some listing** | Chosen. It also replaces the special case for an abandoned handoff |
