# slow-name-never-connects: a name with several addresses never connected if a connection took over 900 ms

**Found by:** a model-run reading of the code.

**Cause:** The attempt on the next address closed the pending one.

**Fix:** Earlier attempts continue, and the first that succeeds ends the others.

**Test:** `NameResolverTest.SlowConnectionContinuesWhileTheNextAddressIsTried`.
