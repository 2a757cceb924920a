# Operator commands and spread ranges

`verify`, `repair`, `status` and the ownership confirmation compared key ranges. With hash slots they would take siblings for
duplicate owners, and two of them would delete one sibling's records. All now compare regions. Four points needed a decision.

| Question | Options | Choice |
|---|---|---|
| A digest that shows a complete tiling without listing all buckets | The XOR of the bounds' hashes cancels for two siblings. One XOR per slot takes 512 bytes per group. A sum of (high hash - low hash) times the mask is additive, but for slot 63 alone keeps one bit of the hashes | That sum, with the mask's upper half multiplied by an odd constant and added to the lower. A single missing slot keeps at least 33 bits |
| A recovered group withholds slots of which only some are claimed | Confirm the free slots at once, or first delete the claimed ones | Delete first. It takes one more attempt, a second, and a confirmation never divides a mask |
| The owner of slots that `repair` recreates | The first group, as before, may hold a sibling | A group without one. If every group has one, the siblings widen their masks |
| A page of `buckets` ends inside a sibling with other bounds | Repeat it on the next page, or extend the page to a common bound, which need not exist | The arguments of the next page say that it is a continuation, and it omits spread buckets that began earlier |

`spread_listing_test.cc` checks the conclusions from given listings, and `spread_recovery_test.cc` runs the commands on 18 simulated nodes.
