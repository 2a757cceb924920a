# tied-seeds-wait-for-silent-one: A new TLS client failed although two of its seeds agreed (fixed)

**Found by** a model-run test of the TLS connection changes, before their release.

**Symptom.** Of four seeds, one belonged to another cluster and one was paused. 14 of 60 new clients failed after 5 s with `no reply from any seed`. Before the changes, none did.

**Cause.** A TLS client without a cluster id starts with two pings. If their answers differed, it pinged one more seed and no further one until that ping ended, which takes the client's whole timeout.

**Fix.** During a tie, the client pings further seeds at the usual intervals.

**Test.** `ClusterBindingTest.TieIsDecidedByFurtherSeedsWhileOneIsSilent`.
