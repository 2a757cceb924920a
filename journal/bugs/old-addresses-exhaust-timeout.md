# old-addresses-exhaust-timeout: a client spent its timeout on the old addresses of running nodes

**Found by:** an independent model-run test of clients during rolling restarts.

**Symptom:** After four rolling restarts that changed addresses, about 6% of an idle client's first gets ended as `unavailable`, although its seed ran. With a moved seed, about 20% did.

**Cause:** Contacts were matched by address only, so a node's old addresses stayed until they filled the list of 16. The retries that fit into a timeout could not try them all.

**Fix:** A node has one contact. Its other address becomes a former contact, which returns if all contacts fail, since the newer message may have had the older address.

**Cost:** An outdated route can replace a node's working address until the next route or the failure of all contacts.

**Tests:** `ContactTest.NewAddressOfANodeReplacesItsOldOne` and `ClientContextTest.ReplacedAddressReturnsIfAllContactsFail`.
