# plain-dead-needs-flag-after-restart: `node remove --dead` asks for `--accept-data-loss` although nothing is at risk (partly fixed)

**Found by** a model-run reading of the code, and then reproduced in the simulator.

**Symptom.** Two event loops had been declared dead long before. All three remaining nodes stopped, and two restarted. Their groups wait for the removal
of the third, which was refused without the flag.

**Cause.** While no group is available, the silent node may hold the last replica of a group whose other members are dead. The rule counted
event loops, so one dead host with two threads sufficed.

**Fix.** It counts hosts, since a group has one voter on each.

**What remains.** After the loss of two hosts the refusal stays. Routes are not saved, and a replica without a quorum does not apply its log, so no running node
can rule out such a group. That gossip has forgotten the dead nodes proves nothing, since it also forgets them while that group's survivor is down. The flag loses no
write here, because each known group keeps two verified replicas.

**Tests.** `RemovalAfterRestartTest.NeedsNoFlagAfterTheLossOfOneHostWithTwoEventLoops`. `NeedsNoFlagAfterTheLossOfTwoHosts` is the expected failure.
