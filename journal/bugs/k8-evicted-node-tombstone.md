# k8-evicted-node-tombstone: gossip forgot a departed node, whose disk could then return as a second owner

**Found by:** a model-run review of an earlier release, which documented it as a limit.

**Symptom:** After 4,096 later tombstones, such as those of 2,048 retired groups, no node listed the departed one. `repair` and the confirmation of a range then did not declare it dead or wait for it.

**Cause:** All tombstones shared one bound.

**Fix:** The tombstone and the mode of a node are never dropped.

Cost: about 100 bytes in every view for each event loop that has ever departed. A tombstone that an earlier release has dropped does not return.

**Test:** `MembershipTest.DepartedNodeOutlivesTheEvictionOfOtherTombstones`.
