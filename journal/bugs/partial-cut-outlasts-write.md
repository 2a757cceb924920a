# partial-cut-outlasts-write: A write spent its timeout while one node had one-way cuts (open)

**Found by:** the audit's simulator seeds: `rpstore_simulator --profile one-failure --seed 7400500166`, on 8cc614f7.

**Symptom:** One of four nodes had one-way cuts for 8.7 s. An insert that began 1.7 s into them ended as `outcome_unknown` after its 5 s, although one failure should fail no write. Other writes succeeded meanwhile.

**Cause:** Not traced. The seed uses `scatter` placement, and several moves ended only when the links returned. So the key may have been frozen by a move that waited for the cut node.

**Workaround:** Repeat the write as an `insert`.

**Test:** `simulator_partial_cut` expects this failure. A change of timing can hide it without a fix, and the test then needs another seed.
