# pipeline-signal-stores-cut-row: Ctrl-C on a pipeline stored a cut row, or lost complete ones (fixed)

**Symptom:** With `producer | rpstore import -`, Ctrl-C stored `12` of a half-written row in 9 of 30 runs. With `2>&1 | tee log` added, the import
ended at once and without a message, and had stored 2 of the 4 rows that it had read.

**Cause:** The signal reaches every process of the pipeline. The import learned of it on a thread of its own, so the reading thread could see the producer's end
first, and take it for the end of the input. The message about the signal then raised SIGPIPE, because `tee` had ended too.

**Fix:** The signal handler itself writes to the descriptor that interrupts the input, and the reader polls that descriptor again at the end of a pipe. An import
ignores SIGPIPE. Then 0 of 30 runs stored the cut row.

**Limit:** A producer that ends before the import gets its signal is a [cut pipe](truncated-pipe.md).

**Tests:** `PipedImportTest.InterruptionAfterThePollIsNotTheEndOfTheInput`, and the two `test_signal_that_also_ends_the_...` of `tests/cluster/test_import_summary.py`.
