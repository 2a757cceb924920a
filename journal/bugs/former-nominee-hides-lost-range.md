# former-nominee-hides-lost-range: a second forced recovery did not list a group whose resumed leader had been nominated in the first

**Found by** an independent model-run test of the fixes to forced recovery. The nomination that it concerns was never released.

**How it showed.** A survivor went on leading after a recovery. Later it was suspended, and the two other members acknowledged writes
and were lost. It resumed during the next `node remove --dead --accept-data-loss`, which exited with 0 and listed none of the lost records' ranges.

**Cause.** The survey trusts a sole leader's claim of a quorum only if it is nominated. The nomination lasted for as long as the nominee led.

**Fix.** It ends with the first commit in a configuration that has an unfenced majority, which needs no nomination to elect a leader. No cost is known.

**Test.** `NominationTest.NominationEndsWithTheRebuild`.
