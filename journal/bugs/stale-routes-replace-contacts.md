# stale-routes-replace-contacts: in an outage, a client replaced its live contacts with departed nodes

**Found by:** an independent model-run test of the fix of [busy-client-keeps-removed-contacts](busy-client-keeps-removed-contacts.md), which caused it.

**Symptom:** After machines were replaced and all nodes restarted, 4 to 8 of 12 open clients failed every call in a healthy cluster.

**Cause:** In the outage every contact was unreachable, so untried members of stale routes replaced them. A node that had been unreachable never became a contact again.

**Fix:** The client remembers the replaced contacts, and rotates through them and the routes' members, the one that failed longest ago first.

**Test:** `ContactTest.NoNodeIsForgottenInAnOutage`.
