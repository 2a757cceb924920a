# tls-failover-tries-each-silent-loop: A client asked one event loop of a paused process after another

**Found by** an independent model-run test of 0.7.0.

**Symptom.** With TLS and `--threads 4`, 10 to 13 of 300 inserts took over 1.5 s while one node was paused, against 0.8 s with one loop.

**Cause.** Suspicion and failures were kept by a loop's address. The look-up of the new leader chose other loops of the same process, and gave each 500 ms for its handshake.

**Fix.** A contact counts as silent if another loop of its process is, or has failed the same request.

**Test.** `RelayChoiceTest.OtherLoopsOfAFailedProcessAreAvoided`.
