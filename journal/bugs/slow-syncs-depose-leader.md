# slow-syncs-depose-leader: with three equally slow disks the leader resigned again and again

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** With WAL syncs of 900 ms on all nodes, 16% to 54% of the puts failed although no node was down. It started at about 600 ms.

**Cause:** A write waits for two syncs, which exceeds `disk_stall_ticks`. Some follower was then ahead by mere phase, so the leader handed
over, and the election's vote syncs outlasted its timeout several times.

**Fix:** The leader compares sync times for the same entries, and yields only to a follower that was four times as fast. Equal disks differ by at most
two. A candidate's timeout starts when its vote is durable, and every voter adds the time of that sync. Only timers change, so the Spin models stand.

**Cost:** A leader with a hung disk and slow followers keeps leading for longer. The two followers commit its writes meanwhile.

**Tests:** `DegradedDiskTest.WritesSucceedIfAllDisksAreEquallySlow`, `ElectionTest.LeaderDoesNotYieldToAFollowerWhoseDiskIsAlmostAsSlow`,
`ElectionTest.VotesThatTakeASecondToSyncElectInOneTerm`.
