# old-loop-id-kills-moved-node: The id of a replaced event loop named its whole node after a change of address

**Found by** an independent model-run test of the fix for `old-loop-id-kills-stopped-node`.

**Symptom.** A node lost `thread-1` and restarted at another address. `node remove --dead` with the old loop's id, which `status` prints, declared its live loops dead too,
and their last copies were lost.

**Cause.** A loop counted as replaced only if another loop of its host had the same address.

**Fix.** The comparison uses the suffix `/N`, which a change of address keeps.

**Test.** `IdOfAReplacedEventLoopDoesNotNameItsMovedHost`.
