# signal-discards-rows-after-stray-quote: A signal discarded the rows after a stray quote

**Found by** a model-run review of the fix of `piped-import-withholds-rows`.

**Symptom.** In a piped import, the rows after a stray quote waited for its end, up to 8 MiB, and a signal discarded them.

**Cause.** The quote was judged only when its cell or the input ended.

**Fix.** A signal releases the rows, as the end of a file does, if each held line is a row. Otherwise they may be one cell, and the import still names the first line that it did not store.

Releasing them at the second row with a valid time was built and undone: a closed cell can [quote such rows](multiline-cell-lines-become-records.md).

**Tests.** `PipedImportTest.InterruptionDeliversTheRowsAfterAStrayQuote`.
