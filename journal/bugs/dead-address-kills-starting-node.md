# dead-address-kills-starting-node: `node remove --dead ADDRESS` declared dead the node that started at that address meanwhile

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A node with a new disk started during the command. The command exited with 0, and the new node exited as removed.

**Cause.** A survey asks the nodes that are known at its start, and lists those known at its end. A node that joined in between counted as down.

**Fix.** A node command whose names denote a node that it has not asked answers `unavailable`, and the command line repeats it.

**Test.** `NodeCommandsTest.AddressDoesNotNameANodeThatJoinsDuringTheSurvey`.
