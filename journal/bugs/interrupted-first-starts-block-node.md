# interrupted-first-starts-block-node: two crashes during a node's first starts left a directory that it refused

**Found by:** an independent model-run test of the core.

**Symptom:** Every further start said that `groups` was missing although `membership` existed. No file was lost.

**Cause:** A start with an `identity` of version 1 takes other data without `groups/` for a loss, but itself wrote `membership` first.

**Fix:** It creates `groups/` once that check has passed.

**Test:** `UnreadableFileTest.NodeStartsAfterTwoInterruptedFirstStarts`.
