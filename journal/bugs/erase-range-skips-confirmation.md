# erase-range-skips-confirmation: `erase-range` did not ask on a terminal if its output was logged

**Found by:** an independent model-run test of the known bugs.

**Symptom:** `erase-range --prefix R17/ 2>&1 | tee log` erased at once.

**Cause:** It asked only if standard input and standard error were both terminals.

**Fix:** It asks whenever standard input is a terminal, and writes the question to that terminal. If it cannot, it erases nothing.

**Test:** `test_terminal_requires_confirmation`.
