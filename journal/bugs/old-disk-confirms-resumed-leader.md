# old-disk-confirms-resumed-leader: A forced recovery listed no range if a rolled-back voter answered beside a resumed leader

**Found by** a model-run reading of the fix for `resumed-leader-hides-lost-range`, and then reproduced in the simulator.

**Symptom.** The leader was paused while the others acknowledged a write. One of them was lost, the other rolled back, and all other nodes restarted.
Directly after the leader resumed, the command listed no range.

**Cause.** Any second voter's report confirmed the leader's quorum. Only a voter with a current disk would have shown a later term.

**Fix.** The second voter must be verified, or await only its restart confirmation.

**Test.** `ResumedLeaderTest.RangeIsListedIfTheOnlyOtherVoterHasAnOldDisk`.
