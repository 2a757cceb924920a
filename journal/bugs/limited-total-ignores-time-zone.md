# limited-total-ignores-time-zone: The total of a limited result used UTC

**Found by** an independent model-run test of 0.7.0 in a browser.

**Symptom.** "The first 10 of 665" for 1,970 records, with a condition on `time` in Europe/Oslo.

**Cause.** The count request omitted `time_zone`.

**Fix.** It has it.

**Tests.** `test_total_of_a_limited_result_uses_the_time_zone`.
