# slow-joiner-evicts-healthy-voters: balancing replaced a healthy voter by a node with a slow disk

**Found by** an independent model-run test of the fix for [slow-spare-blocks-rebuilds](slow-spare-blocks-rebuilds.md), which made it frequent.

**Symptom.** A node with syncs of 1 to 3 s joined. Groups became under-replicated, and one kill then failed writes for 10 to 30 s. No record was lost.

**Cause.** That fix accepted a learner that stays seconds behind, for any move. Besides, each leader judged a node only by its lag in one group. The node logs showed three
more ways into a group: a slow learner is caught up whenever its group has been idle for one sync; a new node founds groups, and is a voter in them; and repairs
prefer the node with the fewest memberships.

**Failed attempt.** Accepting a lagging learner only in place of a worse member. Two of three runs still failed inserts.

**Fix.** A node measures its own log syncs, and reports in gossip and with each Raft message whether they are slow. Balancing, founding and repairs
[use that](../../docs/internals/placement.md#slow-disks). The comparison is relative, so a cluster whose disks are all slow behaves as before.

**Cost.** Two wire fields. A slow node stays empty while the others have room, and syncs an empty batch every 3 s when idle, which can delay a write by one sync.
A disk that becomes slow only after the start's sync can still become a voter of a new group or a repair, like any voter that slows down later.

**Tests.** `StalledMemberTest.HealthyMemberIsNotReplacedByASlowNode`, `SlowJoinerTest` and
`MemberSelectionTest.SlowNodeIsChosenOnlyIfNoOtherIsBetter`.
