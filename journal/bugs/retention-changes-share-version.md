# retention-changes-share-version: After a change by a fast clock, two later changes got the same version

**Found by** an independent model-run test of leads in the core.

**Symptom.** After one `config set retention` through a node that was an hour ahead, `5h` on an isolated node overrode a later `400d`
and deleted 200 records. In the other order, groups kept the cutoff of the losing period.

**Cause.** The version was `max(version + 1, wall time)` on one node. Gossip broke the tie by the text, and a group lowers its cutoff
only for a higher version.

**Fix.** Versions come from [a majority and are reserved there](delayed-retention-deletes.md), and include those that the groups have
logged. Two concurrent commands that read the same version differ by their periods, and the longer one wins. The loser reports
`outcome_unknown` if it sees that. Versions of 0.5.0 remain valid as the base.

**Tests.** `DelayedRetentionChangeTest`, whose first change is made by a clock that is an hour ahead.
