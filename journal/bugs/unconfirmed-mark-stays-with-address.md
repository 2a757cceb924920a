# unconfirmed-mark-stays-with-address: A node that started without its volume counted as confirmed at another address

**Found by** a model-run reading of the code, and then reproduced in the simulator.

**Symptom.** A node started empty and then swapped addresses with another. Only the other one was listed as unconfirmed, so a group could take the empty one
beside a second such node.

**Cause.** The mark was derived from the current addresses alone.

**Fix.** A node lists, in its own gossip entry, the hosts that it finds at the first address of its data directory. The entry is in its saved view, and the reply
to its first probe carries those hosts, so they are saved with the cluster id. It drops one that is removed or has run since. Another node that now has the address is
unconfirmed too while it is there, since gossip cannot tell it from a second empty directory. One `node remove --dead` confirms both.

**Failed attempt.** The predecessor's tombstone first named the host that had taken its address. That is written only once no group names the predecessor, so it missed
a swap in the first seconds. Writing it earlier gives one entry several writers, and gossip keeps only one of their values.

**Limit.** A directory that changes its address before it has joined is an [empty node at a new address](k3-empty-volumes-lose-writes.md).

**Test.** `UnconfirmedNodeTest.StaysUnconfirmedAtAnotherAddress`, and in `NodeIdentityTest`: `EmptyNodeThatSwapsItsAddressAtOnceStaysUnconfirmed`,
`OnlyTheEmptyNodeStaysUnconfirmedThroughSeveralAddressChanges` and `NewNodeAtAFormerAddressIsConfirmedOnceItsPredecessorRunsElsewhere`.
