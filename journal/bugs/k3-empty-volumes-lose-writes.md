# k3-empty-volumes-lose-writes: nodes that booted without their volumes took over, and the returning volumes lost writes

**Found by:** known from the design; shown by an independent model-run test of the operator's cluster commands.

**Symptom:** In a rolling reboot, each node started with an empty mount point, and every `safe-to-stop` passed. With the volumes back, 500 of 1,000
records remained.

**Cause:** An empty directory gets a new id and replaces its predecessor at once. A missing mount looks exactly like a replaced disk.

**Fix:** A node is unconfirmed while another id at its address is neither removed nor dead, and a group takes at most one such node. Discarding all
their directories then costs each group one replica, and `safe-to-stop` refuses the third node. Refusing every empty node would end the unattended
healing of one replaced disk.

**Remainder:** An empty node at a new address is a new node, like any that an operator adds. Discarding several of those loses several disks.

**Cost:** On three nodes, a second replaced disk waits for `node remove --dead PREVIOUS_ID`. `status` warns, with that command, until it is run.

**Test:** `NodeIdentityTest.RollingRebootWithoutVolumesLosesNoWrite`, `SecondReplacedDiskJoinsOnceTheOperatorConfirmsOne`, and
`MemberSelectionTest.GroupTakesAtMostOneUnconfirmedNode`.
