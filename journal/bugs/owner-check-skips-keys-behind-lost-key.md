# owner-check-skips-keys-behind-lost-key: A batch with one unavailable key fails for its available keys, if a survivor is outdated (open)

**Found by** a model-run test of the fix of `outdated-survivor-blocks-moved-ranges`.

**Symptom.** On six nodes, 9 to 12 of a batch's 12 available keys ended as `unavailable`, in 8 of 9 clusters whose survivor had been cut off while the ranges moved.

**Cause.** By reading and `strace`: `GroupWriter::HandleOwnerAnswer` continues its check at the end of the image's entry. The survivor has taught the client a bucket from before its splits, so only the lost key is ever looked up.

**Fix.** Continuing at the end of the answer's descriptor was tried, and undone: one of three runs on real processes still failed four puts, for an unknown reason.

**Tests.** None. Two simulated scenarios, one with a missed split, did not show the bug. It needs real processes, `scatter` and 4 KiB buckets.
