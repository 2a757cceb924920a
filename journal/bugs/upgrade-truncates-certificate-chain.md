# upgrade-truncates-certificate-chain: A process sent its chain only up to the first trusted authority

**Found by** an independent model-run test of 0.7.0.

**Symptom.** With a root, a policy and an issuing authority, a client that trusted only the root worked with nodes of 0.6.0 and was locked out by the upgrade: `unable to get local issuer certificate`.

**Cause.** 0.7.0 made an intermediate authority a trust anchor, with a flag on the store that `SSL_CTX_build_cert_chain` uses too. That chain stopped at the first authority in `ca.crt`, and replaced the one of `tls.crt`.

**Fix.** `BuildSentChain` sends every unexpired intermediate of `tls.crt`, and their issuers in `ca.crt` up to the root. Clearing the flag during the build would not do:
once OpenSSL has found an issuer in the store, it looks only there, so a `ca.crt` with only the issuing authority would still drop the policy authority.

**Cost.** None with the authority of `rpstore cert`, which has no intermediate.

**Test.** `test_peer_that_trusts_only_the_root_gets_the_whole_chain`.
