# intact-replica-installs-damaged-snapshot: a returning intact replica overwrote its files with a damaged snapshot

**Found by:** an independent model-run test of losses suspected in a design review.

**Symptom:** A had one flipped bit, C needed a snapshot, and the intact B was down. C copied A's damage, the two took writes, and B, now behind their
logs, copied it too.

**Cause:** A damaged replica refused only repairs. It served every other snapshot, with verification turned off, and the recipient forgot that its
copy was damaged.

**Fix:** `CheckCanServeDamagedSnapshot` serves a damaged copy only if every other voter is fenced, has refused a repair as damaged, or needs a
snapshot itself. So A and C form no quorum, and B stays current. The checkpoint records the damage, also at the recipient, until a repair or a
verification of all files ends it. A recipient with undamaged files keeps them, with their checkpoint. They cannot be merged: nobody knows which
records of the damaged block have changed since.

**Failed attempts:** The randomized group test found three deadlocks in stricter rules. Two lagging voters each waited for the other (seed 76), so a
voter that needs a snapshot counts as unable to repair. A voter without a replica was refused while the third had left (2080) or lacked a leader to
catch up from (4891). Such a voter is now always served; it starts unverified, so it completes no quorum without the third. 6,000 seeds then passed.

**Cost:** In the case above, the group accepts no write until B returns or is declared dead with `--accept-data-loss`. Retained files stay until an
operator deletes them. The checkpoint has one more field.

**Test:** `DamagedSnapshotTest` (five cases).
