# datetime-constant-compares-bytes: A `datetime` in a condition on a member selected the wrong records (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `Condition("due", "=", datetime(...))` missed the same instant in the cell `2027-01-08T07:00:00Z`. 7 of 9 conditions were wrong.

**Cause.** The constant became text in UTC, and members compare as bytes.

**Fix.** A `datetime` is refused on every column but `time`. The error says to pass a `str` in the format of the cells.

**Alternatives.** A time type for any member would be a new feature, and would need a zone for cells without an offset.

**Cost.** A program whose members were exactly `isoformat()` in UTC must call that itself.

**Test.** `test_python_constant_is_compared_by_its_value_or_refused`.
