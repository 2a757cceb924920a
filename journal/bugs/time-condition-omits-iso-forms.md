# time-condition-omits-iso-forms: A condition on `time` omitted members in two forms of ISO 8601 (fixed)

**Found by** a model-run test.

**Symptom.** A member with a decimal comma, or in the basic format, matched no bound. No release had it: it came with [the comparison of instants](time-condition-misses-member.md).

**Cause.** The parser had only the extended format with a decimal point.

**Fix.** It accepts both, and a time of day without minutes. The manual says that the date needs a month and a day.

**Test.** `RecordQueryTest.MemberTimeOfAKeyWithoutPartsComparesAsATime`.
