# route-trim-selects-other-route: A route that ends in a no-break space selected another route

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The library stores records under `"R17\u00a0"`. `erase-range --route` with that name erased all of `R17`, and HTTP returned `R17`'s records.

**Cause.** Queries trimmed the route as the importer trims a cell, which removes more characters than `EncodeKey` refuses.

**Fix.** Only the importers trim those characters. Queries and HTTP remove ASCII whitespace, which no key can have, and refuse the rest.
Refusing them in `EncodeKey` was rejected: programs could no longer read the records that they have stored.

**Cost.** An HTTP write whose route has such a character gets 400, where it used to be trimmed.

**Test.** `test_route_with_an_invisible_character_selects_no_other_route`.
