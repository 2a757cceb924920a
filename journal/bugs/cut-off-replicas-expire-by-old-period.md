# cut-off-replicas-expire-by-old-period: replicas behind a partition kept expiring by a replaced period (partly fixed)

**Found by** reading the manual and the code of 0.7.0, in a model-run review.

**Symptom.** With a group's replicas cut off, `config set retention none` exited with 4, and those replicas deleted records for as long as the partition lasted.

**Fix.** A leader without a membership lease does not advance the cutoff, and earns no credit for later. It serves no read either, so no answer changes.

**Not covered.** They expire for the rest of their lease, up to 30 s, and a side that keeps a lease goes on. They have the inputs of a run without the command, in which they must expire, so no rule can stop them. The command reports both with status 4; see [retention-unconfirmed-in-outage](retention-unconfirmed-in-outage.md).
A longer period after long downtime expires only records that are older than it, and needs `--accept-data-loss` for that.

**Test.** `SettingChangeTest.ReplicasWithoutALeaseExpireNothing`.
