# changes-cursor-passes-lost-output: `rpstore changes` saved its cursor past lines that no consumer could get (fixed)

**Found by** a model-run test on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| In `rpstore changes --cursor-file FILE \| consumer`, a consumer that failed before reading lost the window. The command exited with 0, and the next run printed nothing | A window that fits into the pipe's buffer is written without a reader | The cursor is saved once the pipe is empty. If the reader exits first, the command fails and keeps the old cursor |
| After a partial write to a file, as on a full disk, the first line that the next run appended was joined to the fragment. A consumer that skipped the invalid line lost that change | Nothing ended the fragment's line | A run begins with a line end if its output file lacks one |

The fragment stays in the file: truncating would delete text that another program may have written.

**Remainder.** A pipe has no acknowledgment, so a consumer that reads lines and then crashes still loses them. The manual states that limit. The libraries, Python and HTTP leave saving the cursor to the consumer.

**Test.** `test_reader_that_exits_without_reading_keeps_the_cursor` and `test_appended_output_starts_a_line_after_a_partial_write`.
