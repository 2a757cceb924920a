# reissued-authority-stops-nodes: All nodes stopped when a renewed authority's earlier certificate expired

**Found by** an independent model-run test of 0.7.0.

**Symptom.** An authority's certificate was issued again with the same key, and appended to every `ca.crt`. When the earlier one expired, every node logged "the node serves nothing".

**Cause.** The expiry time was that of one chain, built when the files were loaded. OpenSSL takes the first issuer that is valid then.

**Fix.** `FindExpiryTime` verifies again for the second after a chain's end, until that fails or the holder's own certificate ends. The expiry metric, gateways and the open connections of clients use it too.
Both certificates of an intermediate authority are sent, so a peer that trusts only the root finds the valid one.

**Cost.** One more verification in a handshake whose client's certificate outlasts its authority's.

**Test.** `test_renewed_authority_outlasts_its_earlier_certificate`.
