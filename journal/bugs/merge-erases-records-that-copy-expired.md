# merge-erases-records-that-copy-expired: `restore --base --overwrite` erased records that the copy had only expired

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A wrong `retention` expired 1,000 records and was corrected while the later survivor was down. The merge of a dead node's copy erased them in the recovered cluster.

**Cause.** The merge took a missing key for erased unless it was below the highest cutoff since the copy's checkpoint. A checkpoint forgets earlier cutoffs.

**Fix.** A salvaged backup has the versions of `retention` at its checkpoint and at its end. If the copy's checkpoint has a later version than the base, a missing key with a time counts as erased only if the copy's log has the erasure.
Otherwise it stays, and the merge counts it and exits with 1. Under one version, the cutoff of a handoff's source could also erase records without a trace, so the state now keeps that (`source_cutoff_us`). That case was derived from the code, and not reproduced.

**Rejected.** Keeping the highest cutoff ever applied. It does not help for directories of 0.7.0, must travel with each handoff, and one old mistake would hide erasures for good.

**Cost.** After a change of `retention` that the survivor missed, erasures of timed keys that are older than the copy's log are reported instead of merged. So are all of a copy that 0.7.0 salvaged; salvage it again.

**Tests.** `ExpiredCopyTest.MergeErasesNoKeyThatAFormerPeriodMayHaveExpired` and `SalvageMergeTest.ListsTheChangesOfTheModel`.
