# busy-client-keeps-removed-contacts: after all machines were replaced, an open client had one live contact

**Found by:** an independent model-run test of operator commands.

**Symptom:** Four nodes with four threads each were replaced under load, and then one new node was killed. Up to 16 of 16 open clients failed from then on.

**Cause:** Once a client had 16 learned contacts, each new one overwrote the last slot. The first 15 stayed forever, and nothing else led away from a stale route.

**Fix:** The last three slots hold the members of the latest route. A contact that has been unreachable loses every tie, and if all learned contacts have been,
members of the known routes replace them.

**Cost:** Three of 16 contacts, instead of one, may belong to a busy group. Each departed contact that is silent still costs one attempt.

**Test:** `ContactTest`.
