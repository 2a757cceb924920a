# ed25519-authority-refused: `cert issue` refused an Ed25519 authority

**Symptom.** With a `ca.key` of that type, the command failed with `cannot sign`. Nodes accepted certificates of such an authority.

**Cause.** It passed SHA-256 to OpenSSL, and Ed25519 takes no separate digest.

**Fix.** OpenSSL chooses the key's default digest, which stays SHA-256 for RSA and ECDSA.

**Test.** `test_authority_may_have_any_common_key_type`.
