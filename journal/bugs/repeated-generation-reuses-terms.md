# repeated-generation-reuses-terms: Replicas differed silently if a confirmed old disk predated an earlier `confirm-disks` (fixed)

**Found by** a model-run reading of `Authorization::GetStartTerm`, and then reproduced on three processes.

**Symptom.** After a power loss, A and C were confirmed without B, and took writes. After a second one, A ran on a copy from before the first, and was wrongly confirmed with B, without C.
No running node knew of the first confirmation, so nothing detected the old disk. When C returned, it retained no copy and `status` showed no problem. `verify` found differing replicas,
and scans returned the keys of either history, depending on the replica that answered. The manual promises that C retains its writes.

**Cause.** The first term of an authorization depended only on the highest term that the command saw. Both commands therefore chose the same one, and two leaders wrote different entries with equal terms and indexes.
Raft takes those for the same entries.

**Fix.** The first term also includes the Unix time of the command, in seconds. C then finds that the leader lacks entries which it has committed, retains a `diverged` copy, and fetches a snapshot.
A random offset would also separate the terms, but C would outrank the others in half of the cases, and displace the writes made since the second command.
A wrong clock has at worst that effect, and matters only if a disk is old.

**Limit.** If the disk predates two confirmations, C has the higher generation. It still yielded in two runs, but by reading it can win an election, and A and B then retain their copies. A generation has only 16 bits, so it cannot hold the time.

**Test.** `test_replicas_converge_if_a_disk_predates_an_earlier_confirmation`, `AuthorizedTermTest`.
