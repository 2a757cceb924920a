# empty-nodes-at-new-addresses-lose-writes: Volumes that return in place of empty nodes at new addresses lack the writes since (narrowed)

**Found by** model-run readings of [an earlier fix](k3-empty-volumes-lose-writes.md), and reproduced in the simulator.

**Symptom.** Three containers restarted in turn without their volumes, at new addresses, and took over all replicas. The operator then discarded their directories and started the real volumes. The range was unavailable, and a forced recovery can then lose writes.

**Cause.** Such a node has no id, address or file in common with its predecessor.

**Fix.** It has another input: without a volume, its data directory is in the container's writable layer, which is an overlay file system. A node gossips that, and is then unconfirmed while two active hosts, running or not, have other file systems.
A group takes one unconfirmed node, so the volumes keep two replicas of every write. `status` reports `node_without_volume`. A cluster that runs wholly on overlays is not affected.

**Cost.** In the scenario, a group waits for its third replica after the second volume has gone, and is unavailable after the third, until the volumes return. The rule starts with `upgrade finalize`.

**Why the rest has no fix.** A container may get another empty volume, such as an anonymous one. Compare two runs in which a node is added and an old one stops, three times. In one, the old machines are destroyed. In the other, their volumes wait to be mounted again.
All running nodes have the same state and inputs in both. In the first, guarantees 13 and 14 require that each group moves to the new nodes and acknowledges writes. So it does in the second, and the operator then deletes all three replicas of those writes.
Counting only the nodes that join while another is missing would not help either, since a rolling update starts the new container first.

**Workaround.** Run `node remove` on the empty nodes first, which [also works](empty-nodes-cannot-be-removed.md) for half of them.

**Tests.** `ReturningVolumesTest`, whose `NodesOnOtherEmptyVolumesLoseNoWrite` is the expected failure, and `test_node_on_an_overlay_file_system_is_reported`.
