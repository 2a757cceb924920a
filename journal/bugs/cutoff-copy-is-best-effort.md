# cutoff-copy-is-best-effort: the copy before a jump of the cutoff was attempted only once (partly fixed)

**Found by** reading the manual and the code of 0.7.0, in a model-run review.

**Symptom.** After one I/O error, a replica expired its records without a copy.

**Fix.** The copy is retried like the others, shows as `unwritten_copy`, and [survives a restart](restart-drops-unwritten-copy.md).

**Still as designed.** A full disk skips the copy and a nearly full one deletes it, since a shorter period is the documented remedy for that. It ends after 24 h, since retention promises deletion.
Records that are written after the jump expire by ordinary steps, and only a continuous copy, which is no expiry, would keep them.

**Test.** `CutoffCopyTest.IsWrittenAfterAFailureAndARestart`.
