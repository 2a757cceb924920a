# survivor-reboot-revives-erased-keys: After a lossless `node remove --dead`, a survivor's reboot made backups revive erased keys

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Scans failed for 33 s after the reboot, and the next increment kept a key that had been erased before it.

**Cause.** Every election that needed a fence and an unverified vote was a forced one. It withheld all buckets, and their confirmation marked them `lost`. A replica did not record whether its fence had become final by a commit or by a nomination.

**Fix.** A fence has a third state, *committed*. The leader sets it at its first commit under the fence, and it spreads and is stored like the other two. From then on every quorum contains both survivors, so their election is an ordinary one, as that of three unverified voters is.
`spec/remove_dead.pml` already checked that such elections lose nothing.

**Rejected.** Inferring the state from the generations of the term and the log needs no field. But a nominee can spread its final fence in a reply and crash before its new term is durable, and the next election would then pass for an ordinary one.

**Cost.** One field in the hard state and in messages. It needs no cluster version: 0.7.0 drops it, which only makes an election a forced one. In the same script, scans now fail for under a second.

**Tests.** `OldDiskTest.ElectionIsForcedOnlyBeforeTheFirstCommitUnderAFence`, `VerificationCodecTest.FencesRoundTrip`, `RecoveryRunbookTest.RemovedNodesBlockNoRangeAfterARebootOfASurvivor`.
