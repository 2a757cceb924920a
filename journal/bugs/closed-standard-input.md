# closed-standard-input: `import -` hung if standard input was closed

**Found by:** an independent model-run test of the command line.

**Symptom:** `rpstore import - <&-` never ended.

**Cause:** A descriptor of the client's event loop got the free number 0, and the import read from it.

**Fix:** At its start the program opens /dev/null, in the opposite direction, for each closed standard stream. Reads and writes then fail.

**Test:** `test_closed_standard_input_is_an_error`.
