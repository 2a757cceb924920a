# stale-replica-revives-group: a long-replaced node revived its groups on two former members

**Found by:** an independent model-run test of leads in the core.

**Symptom:** Behind a partition, gets returned overwritten values in 13 of 13 groups, and acknowledged puts were lost.

**Cause:** A node kept 1,024 tombstones. Without one, it took the stale member's pre-vote for an invitation, and three agreeing replicas are a quorum.

**Fix:** Before a tombstone's directory is removed, its position is saved in the file `tombstones`, which drops none. Gossip was not used: it is a
hint, and absent after a restart. Tombstones that earlier releases have dropped are gone, but the two new replicas then count as
[recreated](k5-missing-group-at-upgrade.md) and elect nobody.

**Cost:** Up to 40 bytes per deleted replica, in a file that is rewritten for each.

**Test:** `TombstoneArchiveTest`.
