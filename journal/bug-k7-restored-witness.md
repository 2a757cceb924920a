# k7-restored-witness: a node whose disk and witness are rolled back together counts as verified (open)

**Found by:** known from the design; now shown in a simulated group.

**Symptom:** A and B acknowledge a write. B returns to an earlier disk and witness, as a machine does that resumes from a memory snapshot. With A cut
off, B and the lagging C serve the old value.

**Cause:** The witness is the only evidence that a disk is current, and it matches the old disk.

**Remainder:** No fix is possible within the promises. B and C have exactly the state and the messages of a run in which B paused before the write,
and A failed. They must serve in that run, since one node is down and no data is lost. Only A knows the difference.

Clocks do not help. The monotonic clocks are part of the restored state. The wall clock jumps only when the hypervisor or NTP sets it, which may be after the
first vote. And a step of the wall clock, or a pause of a virtual machine, shows the same jump, so dropping the flag would make a group wait in cases
where it must serve. A sound signal must come from outside the machine's state, such as a hypervisor's generation id; none is read.

**Test:** `GroupDiskTest.ReplicaWhoseDiskAndWitnessAreRolledBackIsNotTrusted` is the expected failure.
