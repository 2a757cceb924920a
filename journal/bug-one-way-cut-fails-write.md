# one-way-cut-fails-write: A write can spend its timeout while one node's links are cut in one direction

**Found by** the simulator's `one-failure` profile: seeds 2600001109 and 2600001665, of 2,000 new ones.

**Symptom.** One put ends as `outcome_unknown` after about 5 s. In both runs the fault is `one_way_cuts`, handoffs abort because their target does not answer,
and decisions are forwarded. It was not run on real processes.

**Open.** The cause is not traced, and no fix was tried. Whether a recent change introduced it is unknown.

**Test.** `simulator_one_way_cut` replays the second seed, and is skipped while the bug occurs.
