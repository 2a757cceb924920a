# seed-name-first-address: a name with several addresses never gets past a machine that is off

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** With one seed name for three nodes and the first machine off, every new client failed with `Connection timed out`.

**Cause:** One 3 s timer covers all of `TcpStream::Connect`, which tries the next address only after an error. Each retry starts at the
first address again.

**Fix:** After 900 ms without an answer, a connection tries the name's next address. The silent one gets another turn after the others, so a refusal
by another address does not count as its own.

**Test:** `NameResolverTest.ConnectionReachesTheSecondAddressIfTheFirstIsSilent`.
