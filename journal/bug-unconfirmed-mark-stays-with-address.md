# unconfirmed-mark-stays-with-address: A node that started without its volume counted as confirmed at another address (partly fixed)

**Found by** a model-run reading of the code, and then reproduced in the simulator.

**Symptom.** A node started empty and then swapped addresses with another. Only the other one was listed as unconfirmed, so a group could take the empty one
beside a second such node.

**Cause.** The mark was derived from the addresses alone.

**Fix.** A node's tombstone names the host that had taken its address, and that host stays unconfirmed wherever it runs. The node that now has the address is
unconfirmed too, since gossip cannot tell it from a second empty directory. One `node remove --dead` confirms both. A swap in the seconds before
gossip has forgotten the predecessor is not covered.

**Test.** `UnconfirmedNodeTest.StaysUnconfirmedAtAnotherAddress`.
`NodeIdentityTest.EmptyNodeThatSwapsItsAddressAtOnceStaysUnconfirmed` is the expected failure, with a swap after one second.
