# recovery-drops-last-copy: A failed copy was never repeated, and a missed replica's retired copy was freed (fixed)

**Found by** an independent model-run test of retained copies.

**Symptom 1.** The survivor's disk had no space for its `base`. It logged one error, `status` found no problem, and no copy appeared once there was space. If the recovered group then
released its range to another owner, that had been the last copy of its writes. The copy that `repair` makes of a second owner failed in the same way.

**Fix 1.** The replica keeps what it captured, which pins the files, and retries every 2 s. A deletion or a snapshot waits for those copies. A `cutoff` copy is still dropped, since expiry has to free a full disk.

**Rejected.** Refusing the nomination or the release until the copy is durable. A full disk would then keep ranges unavailable that the recovery can serve.
The price is that a restart before the retry succeeds drops the copy. The manual says so.

**Symptom 2.** Three nodes replaced all members of a group while the survivor was down, so the recovery declared none of them dead. The recovered group retired. When one of the three returned, it retained
a `retired` copy and freed it at its next survey, because every key had an owner and none of its members was dead.

**Fix 2.** A retirement carries no generation, but every forced recovery leaves a dead node. A `retired` copy is now freed only in a cluster without one. Such copies are rare: draining eight nodes to three deleted
24 replicas of retired groups and retained none.

**Tests.** `DiscardedRangeTest`, `UnknownMembersTest.CopyStaysIfTheRecoveredGroupHasRetired` and `spec/retained_copies.pml`.
