# python-constant-becomes-other-text: An enum, a flag or a `bytearray` in a `Condition` selected other records (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `Service.EXPRESS` matched nothing, the flag value 3 selected 1 and 2, and `bytearray(b"a")` selected the cell `97`.

**Cause.** Numbers were formatted by `str`, which subclasses override, and every iterable was taken for a list.

**Fix.** Numbers and bytes-like objects are scalars, and numbers are formatted by their base class.

**Test.** `test_python_constant_is_compared_by_its_value_or_refused`.
