# k5-missing-group-at-upgrade: a stale replica served a range whose directory was absent on the two others

**Found by:** known from the design; shown by an independent model-run test of suspected bugs.

**Symptom:** At the first start after an upgrade and a power loss, scans exited with 0 and lacked up to 42 of 2,200 acknowledged records.

**Cause:** The start knew groups only from the witness and the newest batch. The two nodes fetched the stale member's snapshot, and three unverified
replicas are a quorum.

**Fix:** The start refuses if any batch has a record of a group without a directory. The log may have been recycled, so there is a second rule. A
replica that is fetched in place of a voter's lost one is marked as recreated until it is verified, and a candidate counts the vote of only one such
replica, outside a forced recovery. That only drops messages, so the models of Raft still apply.

**Failed attempts:** A recreated replica first abstained until all other voters had said that they were not recreated. With a stale configuration it
waited for a node that had left (seed 1 of the randomized group test). The candidate knows the right voters.

**Cost:** A group of which two voters have lost their replicas waits for the files of one, or for a forced recovery, even if the third is current. The
checkpoint and the Raft messages have one more field.

**Test:** `UpgradeAfterRebootTest.AbsentGroupWithCheckpointedRecordsIsRefused` and
`GroupDiskTest.TwoRecreatedReplicasElectNoStaleOneAndAwaitTheirFiles`.
