# signal-discards-rows-after-stray-quote: A signal discarded the rows after a stray quote

**Found by** a model-run review of the fix of `piped-import-withholds-rows`.

**Symptom.** In a piped import, the rows after a stray quote waited for its end, up to 8 MiB, and a signal discarded them.

**Cause.** The quote was judged only when its cell or the input ended.

**Fix.** With a time column, the second enclosed row proves the quote stray, so the rows are released at once. Without one, a signal releases them if each line fills exactly the columns, as the end of a file does.
Otherwise they may be one cell, and the import still names the first line that it did not store.

**Tests.** `PipedImportTest.InterruptionDeliversTheRowsAfterAStrayQuote`.
