# only-seed-answers-no-read: a new client failed its reads if its only seed had a hung disk

**Found by:** an independent model-run test of disk faults. A simulated hung disk does not show it, so the test drops the seed's replies to reads.

**Cause:** A client learns other nodes from replies. Until the first one, every hedge went to the same seed.

**Fix:** The hedge of a client with one contact also asks that node for the key's owner, which needs no disk.

**Test:** `ClientReachabilityTest.GetSucceedsIfTheOnlySeedAnswersNoRead`.
