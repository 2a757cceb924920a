# salvage-ignores-missing-directory: `salvage` exited with 0 although a group's directory or an event loop's files were missing

**Found by** an independent model-run test of 0.7.0.

**Cause.** It visited only what it could list, and read the inventory only for the log files.

**Fix.** Each checkpoint and each `thread-N` that an inventory lists and the directory lacks is reported as `UNREADABLE`. So is a damaged inventory, and a directory that cannot be listed, which used to end the whole command.

**Tests.** `ReplayTest.ReportsAMissingGroupDirectory` and `test_empty_directory_of_an_event_loop_is_reported`.
