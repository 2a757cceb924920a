# compact-misses-undeleted-file: `compact` succeeded beside a file whose deletion had failed

**Found by** an independent model-run test of 0.7.0.

**Symptom.** After one EIO of `unlink`, a segment kept about 1,960 erased values until the node restarted.

**Cause.** The store forgot a file before it deleted it. Aborted writers and the removal of a whole state directory dropped the error too.

**Fix.** `UnremovedFiles` keeps each failed path, and it is retried every second. `compact` repeats those of the stores, and fails while one of a former replica remains.

**Rejected.** Judging by a listing of the directory, which also shows the files that a flush is writing.

**Tests.** `CompactTest.DeletesTheFilesWhoseEarlierDeletionHasFailed` and `NamesANodeThatCannotDeleteItsFormerReplicas`.
