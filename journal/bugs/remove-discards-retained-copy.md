# remove-discards-retained-copy: `node remove` released the node with the only copy of acknowledged writes

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A late machine had retained a `superseded` copy. `node remove` exited with 0, and after the node had stopped, no listing had the copy. 1,000 of 1,000 acknowledged records stayed missing.

**Cause.** The drain ended once the node had no replica. It did not look at retained copies.

**Fix.** Before it publishes the removal, the command refuses and lists each copy for which no active node has one of the same group, reason and position. Unwritten and unlisted copies count too.
It waits while the node has a replica that has missed a recovery or a retirement, and so is about to become a copy, or a `retired` copy that it will delete by itself.

**Limit.** The copies of a node that does not answer are unknown. Its removal succeeds, like one with `--dead`, and prints that its directory must be salvaged first.

**Cost.** An operator deletes the copies of a node before its removal. After a change of `retention`, that can include `cutoff` copies for 24 h.

**Tests.** `CopyCheckTest`, and `IntactCopyTest.RetainsAnOlderCopyAndItsNodeIsRemovedOnlyWithoutIt`, which used to assert the removal.
