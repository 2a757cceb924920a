# python-columns-all-is-null: In Python and C++, `columns="all"` returned one column of nulls (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `all`, and `"time,depot"`, were taken for the name of a member.

**Cause.** Only the command line and HTTP knew `all`.

**Fix.** `TableQuery::Create`, which all interfaces use, resolves a sole `all`. Python refuses a single `str` with a comma, and asks for a list.

**Test.** `test_selection_has_one_meaning`, `test_python_constant_is_compared_by_its_value_or_refused`.
