# shared-witness: Two copies of a data directory on one machine share a witness (fixed)

**Found by:** an independent model-run test of the [verification records](../verification-records.md), on real processes.

**Symptom:** The directory of a running, idle node is copied, and the copy starts with the same `--runtime-dir`, as in two containers that mount it. The copy acknowledged a write with one
member while the original was cut off. The original and the lagging third member then returned the overwritten value.

A milder form needs no partition. An older copy is started by mistake and exits, since its port is taken. It has cleared the witness of the running original by then, whose next crash counts as a reboot.

**Cause:** Only the data directory was locked. The witness matched the copy, so it started verified with the *same* verification as the original, and no record superseded either.
The duplicate detector stops such a pair only if the two processes reach each other.

**Fix:** A node holds an exclusive `flock` on its witness files, which does not change their ctime. A second process with that id and runtime directory exits before it stores anything.
Version 0.6.0 takes no such lock.

**Test:** `test_copy_cannot_share_the_witness_of_its_running_original`.
