# compact-hangs-on-full-disk: a full disk kept its shed replicas, and `compact` waited for 6 h

**Found by** an independent model-run test of 0.7.0.

**Cause.** A replica's files were deleted only after its tombstone, which a full disk cannot write. `compact` took that for a wait for a snapshot.

**Fix.** If the tombstone finds the disk full, the files go first. A restart in between finds a damaged replica, which learns of its removal again. While the tombstone still fails, `compact` exits with 3 and names the node.

**Test.** `CompactTest.NamesANodeThatCannotDeleteItsFormerReplicas`.
