# http-header-limit-bypassed: One HTTP header could exhaust a node's memory

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A header of 192 MiB took a node from 24 to 605 MiB, with a revoked certificate.

**Cause.** Beast applies `header_limit` to each piece that it parses, and stores the fields.

**Fix.** The connection feeds the parser itself and counts the sum. `http::async_read_some` would not do, since it also loops until the header ends. A revoked caller is refused before its body is read.

**Tests.** `test_header_limit_covers_the_sum_of_its_pieces`.
