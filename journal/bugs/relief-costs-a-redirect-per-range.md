# relief-costs-a-redirect-per-range: a congested node keeps its requests after it has handed off their ranges

**Found by** model-run benchmarks of 0.8.0, while looking for the cause of [the lower saturated insert rate](../cost-of-0.8.0.md#saturated-nodes). 0.6.0 has it too.

**Symptom.** A saturated node handed off 8 to 17 ranges at once, and stayed saturated for another 3 to 4 s. Up to 17,000 of its 41,000 requests a second were then for ranges that had left.

**Cause.** A refusal or forward taught a client only the bucket of its own key, so each of 5,000 writers paid one for each range, at the node that was to be relieved. A client's refresh from the index comes seconds later.

**Fix.** A node remembers the buckets for which it redirects writes, and adds to each such reply those that moved at about the same time or later. A bucket needs three redirects, so cold ranges and those of one client are left out.

**Tried.** Building that list for each reply took a tenth of the node's core at 6,000 forwards a second, so it is reused for 10 ms. Appending it in serialized form would need a new field.

**Cost.** Such a reply grows by up to 1.5 KB and the groups' routes, and the image of a client that never writes to those buckets by up to 64 entries. A relay's refusal is unchanged.

**Test.** `ReliefRedirectTest.OneRedirectTeachesTheMovesThatOtherClientsHaveMet`: one redirect instead of eight.
