# changes-cursor-passes-unread-socket: `changes` saved its cursor past unread lines in a socket (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** Standard output was a Unix socket pair, as under Node.js. The consumer failed before it read, and the next run omitted all 300 records.

**Cause:** Only a pipe was awaited. On a socket `fdatasync` fails with `EINVAL`, which counted as synced.

**Fix:** The file type decides. A Unix stream socket must be empty and have no error, since a peer that closes with unread bytes discards them.
A TCP or datagram socket does not show what was read, so `--cursor-file` refuses it.

**Tests:** `test_reader_that_exits_without_reading_keeps_the_cursor`, `test_cursor_file_is_refused_with_a_datagram_socket`.
