# one-process-counts-as-mass-failure: with several threads, one lost node of four counted as a mass failure

**Found by:** an independent model-run test of the core.

**Symptom:** With `--threads 2` and `replace-after 15s`, the first replacement started after 46 s.

**Cause:** `ComputeTopology` counted event loops.

**Fix:** It counts processes.

**Test:** `TopologyTest.LossOfOneProcessWithSeveralEventLoopsIsNoMassFailure`.
