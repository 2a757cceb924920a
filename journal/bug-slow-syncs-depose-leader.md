# slow-syncs-depose-leader: with three equally slow disks the leader resigns again and again

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** With WAL syncs of 900 ms on all nodes, 16% to 54% of the puts failed although no node was down. It starts at about 600 ms.

**Cause:** A write waits for two syncs, which exceeds `disk_stall_ticks`. Some follower is then ahead by mere phase, so the leader hands
over, and the election's vote syncs outlast its timeout several times.

**Open.** Intended fix: hand over only to a successor that stays ahead for several syncs, and scale the election timeout by the sync
latency.

**Test:** `DegradedDiskTest.WritesSucceedIfAllDisksAreEquallySlow` is the expected failure.
