# download-escapes-bytes: The dashboard's CSV had `\xNN` where the API's has the byte

**Found by** a model-run reading of the code, and then reproduced in Chromium. No release had it.

**Cause.** The download is built from the JSON rows that are shown, and those escape a cell that is not UTF-8. The escape cannot be undone, since a value may contain the text `\xff`.

**Fix.** The response lists such cells in `binary_cells`, and the download writes their bytes. A second request for the CSV was rejected, as in `download-differs-from-page`.

**Test.** `test_download_keeps_bytes_that_are_not_utf8`.
