# k7-restored-witness: a node whose disk and witness are rolled back together counts as verified (partly fixed)

**Found by:** known from the design; now shown in a simulated group.

**Symptom:** A and B acknowledge a write. B returns to an earlier disk and witness: both directories are restored from a copy, or the machine resumes from a memory
snapshot. With A cut off, B and the lagging C serve the old value.

**Cause:** The witness is the only evidence that a disk is current, and it matches the old disk.

**Fix:** The witness stores its own ctime, and a mismatch makes every replica start unverified. The inode number and the birth time would not do: `cp -a` over the
existing file keeps both. The ctime is stable only if no start allocates the file again and no store faults, so the pages are mapped and locked at once.

An independent model-run test then showed that a witness left in an earlier `--runtime-dir` also matches a restored disk. The data directory now names its runtime
directory, and a start with another one deletes the previous witness. Comparing the paths as strings deleted the current witness after a trailing slash was added, so the
directories themselves are compared.

A runtime directory that was renamed away and back changes no file's ctime, and the directory's own cannot serve, since nodes share it. But the run in between had no witness
and was verified anew, so its [verification record](../verification-records.md) supersedes the old witness.

A witness of 0.5.0 has no ctime, and is no longer trusted. 0.6.0 had kept trusting it, since an upgrade with one node down otherwise left its groups without a quorum. An upgrade from 0.5.0
now needs all three members of a group.

**Cost:** A start counts as a reboot after `chown` or `chmod` of the file, after a change of `--runtime-dir`, and with a runtime directory that is not on tmpfs.

**Remainder:** A memory snapshot restores the ctime too, and no fix is possible within the promises. B and C have exactly the state and the messages of a run in which B
paused before the write, and A failed. They must serve in that run, since one node is down and no data is lost. Only A knows the difference.

Clocks do not help. The monotonic clocks are part of the restored state. The wall clock jumps only when the hypervisor or NTP sets it, which may be after the
first vote. And a step of the wall clock, or a pause of a virtual machine, shows the same jump, so dropping the flag would make a group wait in cases
where it must serve. A sound signal must come from outside the machine's state, such as a hypervisor's generation id; none is read.

The loss is no longer silent if A still knows that it committed the write. When the new leader commits another entry at that index, A retains its copy, `status` reports `diverged_copy`, and
`rpstore salvage` reads the write.

At first it stayed silent if A had restarted, had been replaced or needed a snapshot, which are the usual ends of a long absence. Two additions close these. No decision of Raft depends on either, and 0.6.0 ignores both.

- Every log record and checkpoint stores the commit index, for a few bytes and no further sync. The witness would also cover the last write, but not a reboot. One known commit suffices, since the copy has the whole log.
  Starting Raft at that index was not needed, and would have changed what a restarted replica applies.
- A log remembers the first index of its latest 32 compacted terms. A snapshot and a probe reply to a former member carry that list, and A compares its commit position with it.

A restarted replica can retain a copy without a loss: it must have learned of a commit from a later term without that term, and then hear from a deposed leader. That costs a warning.

It stays silent if A knows of no lost commit, as when it restarts right after a single write.

**Second fix:** If B led and reused its term, the logs differed at equal positions for good, even with all three members up. Two partial checks had been rejected: an acknowledgment beyond the leader's log shows only until it has written as much again,
and a follower gets no repeated entry to compare once the leader has accepted its acknowledgment. A chained checksum was thought to change every entry's format. It does not, since each replica can compute it.

- The chain starts anew with each term, and only a log's base stores it. A base of 0.7.0 has none, which disables the comparison until the next term, so no version gate is needed.
- Appends, exchanges and replies carry it. A leader that is contradicted in its own term has been rolled back. It resigns, is unverified and retains its copy, so two followers keep their writes.
- A follower that differs from a leader of a later term retains its copy, and fetches a snapshot.

That costs one XXH3 pass over each entry on each replica, 8 bytes of memory per entry and 10 per message. The loss is prevented only if B reaches a member that has the entries before it commits others.

**Peers:** CockroachDB's maintainers say that restoring one node from a backup is not safe, because its Raft state goes back
([docs issue 269](https://github.com/cockroachdb/docs/issues/269)). An etcd member with an old data directory sometimes starts, and sometimes panics with `tocommit is out of range`
([issue 13509](https://github.com/etcd-io/etcd/issues/13509)).

**Tests:** `test_witness_is_deleted_only_if_the_runtime_directory_changes`, `WitnessTest.StartWithAnotherRuntimeDirectoryDeletesThePreviousWitness`, `WitnessCopyTest`, `OutdatedReleaseWitnessTest`,
`SupersededReplicaTest`, `ForkTest`, `TermChecksumTest`, `spec/term_checksums.pml`, `MemorySnapshotTest`, `test_write_that_a_memory_snapshot_loses_is_reported_and_salvaged` and `RestoredWitnessTest`, whose `MachineThatResumesFromAMemorySnapshotIsNotTrusted` is the expected failure.
