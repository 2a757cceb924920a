# restart-sample-misses-majority: after a restart with one zone down, some groups waited indefinitely although most hosts ran

**Found by:** an independent model-run test of restarts.

**Symptom:** With 21 of 30 nodes running after all processes were killed, groups with two or three running members stayed unavailable until the other nodes returned.

**Cause:** A restarted node asked the same 14 successors in every round. If eight of them were down, no number of other hosts confirmed it.

**Fix:** After 4 s it also asks the other hosts, 15 in each round, and a majority of all known hosts confirms it too. That is the rule of `spec/restart_confirmation.pml`.
Drawing a new sample, or doubling it, would give a dead minority several chances to be the majority of one.

**Cost:** While most hosts are down, a waiting node makes up to 75 more calls a second, and connects to every running host.

**Test:** `RestartSampleTest.PairWhoseSamplesAreDownResumesOnceMostHostsRun`.
