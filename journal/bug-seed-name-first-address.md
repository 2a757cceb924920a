# seed-name-first-address: a name with several addresses never gets past a machine that is off

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** With one seed name for three nodes and the first machine off, every new client failed with `Connection timed out`.

**Cause:** One 3 s timer covers all of `TcpStream::Connect`, which tries the next address only after an error. Each retry starts at the
first address again.

**Open.** Intended fix: start the next address after about 250 ms without an answer.

**Test:** `NameResolverTest.ConnectionReachesTheSecondAddressIfTheFirstIsSilent` is the expected failure.
