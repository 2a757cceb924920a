# suspended-expiry-blocks-shrink: a drain of many nodes does not finish while groups have suspended their expiry

**Found by:** an independent model-run test of retention.

**Symptom:** More than 12 groups reported `expiry_suspended`, and a shrink from eight nodes to three stalled with a few replicas left. `node remove` did not say why.
All data stayed available, and the drain finished 3 s after `config set retention none`.

**Cause:** A suspended group hands off no range, so a surplus one cannot retire. A healthy surplus group moves only to a node with fewer than 12 memberships, so it does not move either.

**Fix:** A suspended group moves like one that is not surplus, as a sole survivor does. Such groups may use the higher limit of memberships, so the groups that receive buckets keep their room.

**Test:** `SuspendedExpiryTest.LargeDrainFinishes`.
