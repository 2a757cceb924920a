# full-log-aborts: commands aborted, or exited 0 with no output, on a full disk

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** With standard error on a full disk, `import` and `get` ended with SIGABRT. With standard output there, `config get` exited 0.

**Cause:** `fmt::print` throws when a write fails, and nothing checked the flush at exit.

**Fix:** Diagnostics ignore write errors. The command line catches the exception, and flushes and checks standard output after every
command. `import`, `restore` and `erase-range` then exit 4, since 3 would claim that no record changed.

**Test:** `test_full_log_does_not_stop_a_command` and `test_lost_output_is_an_error`.
