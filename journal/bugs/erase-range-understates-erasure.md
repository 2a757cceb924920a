# erase-range-understates-erasure: `erase-range` erased records that arrived during its question, and reported the earlier count (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** It asked about 3 records, erased 5,003 and printed "Erased 3 records".

**Cause.** The records were described once, before the unbounded wait for an answer.

**Fix.** After a confirmation it counts again. If the range has changed, it asks once more, and says that further records may arrive. An erasure by time reports the keys that it has erased. A range erasure cannot count, so it reports the last count as such.

**Alternatives.** Asking until two counts agree would never end on a route that is being written.

**Cost.** One or two more counts of up to a million records, on a terminal only.

**Test.** `test_record_that_arrives_during_the_question_is_confirmed_and_reported`.
