# previous-address-binds-foreign-cluster: One foreign seed won if its cluster had once had another seed's address

**Found by** an independent model-run test of the fix for [moved-seed-blocks-new-clients](moved-seed-blocks-new-clients.md). No release had it.

**Symptom.** Two clusters shared an address pool, and the two correct seeds answered 0.5 s late. A scan returned 0 of 100 records, and 50 inserts went to the foreign cluster.

**Cause.** That fix let a node's previous addresses confirm a single vote.

**Fix.** It was undone.

**Test.** `test_one_seed_with_the_id_suffices_after_the_other_has_moved` fails if a previous address confirms a vote again.
