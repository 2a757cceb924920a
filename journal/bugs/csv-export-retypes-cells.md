# csv-export-retypes-cells: A CSV export changed `-1e-05` and null

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The number became `'-1e-05`, and null the text `null`.

**Cause.** The formula escape exempted only digits and points, and a null cell printed its JSON text.

**Fix.** A signed number with an exponent gets no escape, in the dashboard's download too, and null is an empty cell. `--formula-escapes remove` still reads the `'` of an older export.

**Tests.** `ImportLayoutTest.NumberWithAnExponentIsNoFormula`, `test_null_is_an_empty_cell`.
