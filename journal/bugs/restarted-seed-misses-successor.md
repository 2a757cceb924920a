# restarted-seed-misses-successor: a survivor that had just restarted recovered its groups without asking a node that joined in its absence

**Found by:** an independent model-run test of the fixes to forced recovery.

**Symptom:** The command ran in the first second of a stale member, whose known peers were all lost. It exited with 0, and 200 of 1,000 records remained.

**Cause:** The survey asks only the nodes that its seed knows, and the successor had not contacted it yet.

**Fix:** A node starts no forced recovery for 10 s after its start or a pause, nor while an answering node lists other nodes than it does. It answers `unavailable`, and the command line retries.

What remains: an unknown node that stays cut off from all known ones for longer cannot be told from one that does not exist. The runbook says to compare `status` with the running nodes.

**Test:** `StaleCoordinatorTest`.
