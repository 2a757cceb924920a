# time-condition-misses-member: A condition on `time` selected the wrong records if their keys had no time (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `time>=2027-01-08 06:00:00` omitted the cell `2027-01-08 06:30:00`, and `time=2027-01-08T06:30:00Z` missed the identical cell.

**Cause.** The command line, HTTP and Python rewrote the constant in UTC, and the member was compared with that text as bytes.

**Fix.** The member is parsed as ISO 8601, and compared as an instant. The constant keeps its UTC offset, or gets that of the query's zone, and a member without an offset is compared with its local time. A member in another format is no time, and matches only `!=`.

**Alternatives.** Comparing bytes with the user's own text has no meaning for a `datetime`. The importer's parser would read `13/01/2027` but not `08/01/2027`, and so give a plausible, partial result.

**Cost.** During a rolling upgrade, nodes of 0.7.0 send stored blocks for such a condition, and the client evaluates it ([the decision](../revised-conditions.md)).

**Test.** `RecordQueryTest.MemberTimeOfAKeyWithoutPartsComparesAsATime`, `test_selection_has_one_meaning`.
