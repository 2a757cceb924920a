# backup-counts-other-files: A backup that was copied with macOS could not be restored

**Found by** an independent model-run test of files as people save them.

**Symptom.** With `._part-00000000.rpbackup` beside each part, `restore` reported a part as missing that never existed.

**Cause.** `VerifyParts` counted every name that ends in `.rpbackup`.

**Fix.** It counts only `part-NUMBER.rpbackup`. A renamed part is still reported, since the parts must cover all keys.

**Test.** `test_files_that_copying_adds_are_no_parts`.
