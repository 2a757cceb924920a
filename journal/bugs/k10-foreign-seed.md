# k10-foreign-seed: A new client bound itself to a foreign cluster if the correct seeds were late

**Found by** an independent model-run test of suspected bugs.

**Symptom.** One of three seeds belonged to another cluster, and the other two were paused for 0.5 s. A scan returned 0 of 100 records, and
50 acknowledged inserts went to the foreign cluster.

**Cause.** The vote ended 250 ms after the first answer, and one answer sufficed.

**Fix.** The client asks a single voter for the addresses of its cluster, and binds only if another seed is among them: two seeds then
name that cluster, as in a normal vote. The list has former nodes and the `--join` addresses, and the client resolves up to 32 names on each side.
Otherwise the client goes on pinging until its timeout, and the error names the cluster. Waiting for a second vote in every case was
rejected, because a client with two seeds could not start with one node down.

**Cost.** One more round trip if only one seed answers. If that node knows none of the other seeds under the client's addresses, as behind
address translation, the client needs a second running seed or the cluster id.

**Tests.** `ClusterBindingTest.SeedOfAnotherClusterDoesNotWinByAnsweringFirst` and `SingleAnswerThatKnowsNoOtherSeedIsRefused`.
