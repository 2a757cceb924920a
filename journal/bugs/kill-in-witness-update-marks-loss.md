# kill-in-witness-update-marks-loss: A kill between two stores marked an intact replica

**Found by** a model-run test, which timed the kill with gdb.

**Symptom.** After the restart, `node confirm-disks` refused one group, whose replica "may have lost writes".

**Cause.** The witness got a group's bit before its verification. A bit alone stands for the founding verification, as 0.6.0 wrote it. The log's record superseded that, which looks like an old disk.

**Fix.** One call stores the verification in a free slot, and the bit last. An update clears the bit first, so a kill at any point leaves an ordinary unverified replica.
Reading a lone bit as unverified was rejected: a full stop from 0.6.0 would then count as a reboot of every node.

**Test.** `WitnessTest.OneCallStoresTheBitAndItsVerification`. The simulator cannot stop a process between two stores to memory.
