# deleted-segment-never-refetched: a running node never noticed a deleted segment file

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The `.seg` files of two running nodes were deleted. `status` and `verify` showed nothing, and replacing the third node's disk lost all 5,000 records.

**Cause.** Scans, `verify` and the scrubber read through cached descriptors, which keep an unlinked or replaced inode readable.

**Fix.** The scrubber opens each file by its path, and lists the directory every 10 s, since a pass over a large store takes days. `verify` runs a whole pass.
A file whose descriptor is intact is written again from it. If a snapshot finds the loss first and closes the state, the checkpoint's pin keeps the descriptors, and `StateRebuilder` restores from those.

**Rejected.** Only reporting the file as damaged: with the files deleted on all three nodes, the descriptors are the last copy.

**Cost.** One directory listing per replica every 10 s. `verify` reads each file once more, and fails once even if it has restored the file.

**Not covered.** A file that is not among the 512 open ones, or a deleted state directory, is fetched from a peer as before.

**Tests.** `test_files_that_all_nodes_have_deleted_are_written_again`; `SegmentRebuildTest.ScrubberRestoresADeletedFileBeforeItsFirstPass`, `VerificationReportsAndRestoresAReplacedFile` and `RestoresADeletedFileFromTheDescriptorOfACheckpoint`.
