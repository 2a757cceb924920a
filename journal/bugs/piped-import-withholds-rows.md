# piped-import-withholds-rows: Rows of an open pipe waited for more input, and a signal discarded them (fixed)

**Symptom:** `tail -f scans.jsonl | rpstore import -` had stored none of 20,000 rows after 15 s. SIGTERM then ended it without a message.

**Cause:** Three stages waited to be full: `fread` for 256 KiB, the parser for six chunks, and the writer for a batch. A fourth held a line that ends in CR,
in case a LF followed.

**Fix:** `InputStream` polls, and reads what has arrived. If a chunk does not fill within 100 ms, every stage is flushed. Flushing whenever the pipe is empty
was rejected: a fast reader empties the pipe all the time, and each flush drains the 16 batches in flight. A pause after a CR ends the line, and a LF that
then arrives counts as its part.

SIGINT, SIGTERM and SIGHUP end the input after one more read, which takes what the pipe holds. The import stores the complete rows, names the last line, and
then ends by that signal, so that a shell loop stops too. A second signal ends it at once, with a message. One within 500 ms does not count, because `timeout` sends two.

A stray quote is in [its own file](signal-discards-rows-after-stray-quote.md).

**Tests:** `PipedImportTest`, `LineReaderTest.LinesDoNotDependOnWhereTheInputPauses`, and `tests/cluster/test_import_summary.py`.
