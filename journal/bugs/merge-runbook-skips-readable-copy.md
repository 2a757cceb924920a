# merge-runbook-skips-readable-copy: the merge exited with 0 although another dead disk could read the missing records

**Found by** a model-run test.

**Symptom.** The dead copy with the highest index was damaged. About 4,500 acknowledged records stayed unmerged.

**Fix.** The merge exits with 1 while no given copy can read some keys, and takes the group's other copies as [`--fallback`](damage-runbook-erases-newer-writes.md).

**Test.** `test_merge_of_a_damaged_copy_needs_a_fallback`.
