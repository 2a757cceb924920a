# rotated-addresses-fail-requests: open clients timed out after all nodes had restarted at each other's addresses

**Found by:** an independent model-run test of the core.

**Symptom:** In a healthy cluster of 12 event loops, 8 to 16 of 90 first requests ended as `unavailable`: "the node there is X, not Y".

**Cause:** The client kept the old ids in its contacts and routes. It suspected the address of each refusal, and with it the working seed at that address.

**Fix:** The refusal names the node that is there. That node becomes a contact, which the retry prefers, and only the pair of old id and address is avoided.

**Test:** `ClientReachabilityTest.RequestsSucceedAfterAllNodesHaveTakenEachOthersAddresses`.
