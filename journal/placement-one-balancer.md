# One balancer

## Problem

Leaderships, ranges and gathers had a class each, with its own schedule, snapshot and waiting times. Leaderships had two load
limits of their own, and three rules. A node could transfer a group while moving its ranges, or remove one excess by both means. While a
tail waited for its gather, every replica listed all buckets of the group every 2 s.

## Design

`DecideActions` takes one snapshot and the node's history, and returns transfers, moves, spreads, gathers and retirements.

- A transfer is decided first, and the moves of that round allow for it. A group that has moves in progress is not transferred.
- One transfer rule replaces three. A leadership counts as a load of 20, so counts and load are one quantity. The limits of 1.25 and 1.15 times
  the mean, their noise model and the second time window are gone. So is the transfer between nodes that lead equally many groups.
- A gather is a goal like the others, with a longer settling time and the same backoff.
- Transfers, spreads and gathers share `IsHot`; transfers and spreads share `IsBusy`.

The source is only 48 lines shorter. The rules for rotation, rebalancing and division are unchanged, and a tail of over 1,000
writes/s still has a hold time of its own.

## Results

Fleet model, seeds 1 to 3, on 792be82. We see no difference beyond that between seeds.

| Scenario | Failed inserts before | After |
|---|---|---|
| `cold-start-small` | 515; 0; 14,384 | 5,244; 308; 377 |
| `busiest-route-small` | 4,878; 72; 0 | 7,330; 0; 1,758 |
| `overload-small` | 105,542; 58,066; 0 | 59,010; 31,575; 0 |
| [Cold and slow](placement-under-saturation.md) | 0; 0; 551 | 0; 0; 783 |
| `cold-start-small --insert-rate 7000 --duration 26 --warmup 9 --fault power-loss --fault-target zone --fault-time 10` | None, with 22, 13 and 13 transfers | None, with 7, 12 and 13 |

`MassFailureTest/1`, `RollingRestartHandsLeadershipsOverAndBack` and `LeadershipsSettleAfterANodeIsLost` ran on 20 other schedules.
Before, the first failed on two, in its final scan. Afterwards none failed.

`HotRouteThatChangesEvery20SecondsIsSpreadOnlyOnItsFirstTurn` alternates two saturating routes for 160 s. After the first 40 s it allows
no spread, gather, relief or transfer.

## Open

A transfer needs no overload, only a clear gain and a follower that leads fewer groups. In the minute after a cluster starts, one
cold start made nine transfers with no node failing. Requiring an overload for a difference of one leadership is untried.
