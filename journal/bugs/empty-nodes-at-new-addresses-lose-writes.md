# empty-nodes-at-new-addresses-lose-writes: Volumes that return in place of empty nodes at new addresses lack the writes since (open)

**Found by** model-run readings of [an earlier fix](k3-empty-volumes-lose-writes.md), and reproduced in the simulator.

**Symptom.** Three containers restarted in turn without their volumes, at new addresses, and took over all replicas. The operator then discarded their directories and started the real volumes. The range was unavailable, and a forced recovery can then lose writes.

**Cause.** Such a node has no id, address or file in common with its predecessor. It has the state and the inputs of a machine that an operator has added to replace a lost one, which must take replicas unaided.

**Not built.** A rule that lets a group take only one new node while an old one is missing would stop the unattended replacement of a second lost machine. A stable name for each container would identify the predecessor, but is a new option that every deployment would have to set. No fix was attempted.

**Workaround.** Run `node remove` on the empty nodes first, which now [also works](empty-nodes-cannot-be-removed.md) for half of them.

**Test.** `AgedClusterTest.VolumesThatReturnInPlaceOfEmptyNodesAtNewAddressesLoseNoWrite` is the expected failure.
