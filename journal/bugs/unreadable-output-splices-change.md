# unreadable-output-splices-change: `changes` joined a change to an incomplete line of a file that it could not read (fixed)

**Found by:** a model-run test.

**Symptom:** The command appended to another user's file of mode 0600. After a run had ended inside a line, the next one continued that line, and the consumer skipped its first change.

**Cause:** A failure to read the file's last byte counted as a line end.

**Fix:** The command then writes a line end, unless the file is empty or still has the size that its own last write left.

**Cost:** one empty line for each run on such a file.

**Test:** `test_output_that_cannot_be_read_starts_a_line`.
