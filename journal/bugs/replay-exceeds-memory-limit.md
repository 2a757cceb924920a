# replay-exceeds-memory-limit: the first start with a lower memory limit loads the whole log of the previous run (open)

**Found by:** an independent model-run test of restarts and upgrades.

**Symptom:** Nodes with the default limit took 200 MB, stopped, and started with `--memory-limit 256MiB`. Each reached 345 MiB. With that limit from the beginning, the peak was 48 MiB.

**Cause:** Raft keeps every entry since a group's checkpoint in memory, and recovery loads them all before any is applied. The previous run's limit bounded their size.

**Why it stays:** No entry may be dropped before it is committed and checkpointed, so a fix needs a Raft log that reads its entries from the disk. A checkpoint at each
clean stop would lengthen that stop, and help neither after a crash nor at an upgrade.

**Remedy:** Lower `--memory-limit` at one restart, and the container's limit at a later one.

**Test:** `ReplayMemoryTest.FirstStartWithLessMemoryStaysWithinIt` is the expected failure. It compares the memory of the Raft logs with the whole buffer memory.
