# erase-range-dry-run-erases: `erase-range --from= --dry-run` erased the range

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** With an unset shell variable in `--from="$FROM" --dry-run`, the command erased 800 of 900 records and exited 0.

**Cause:** CLI11 reads `--name=` as `--name`, and gives an option without a value the next argument, even another option. The bound became
the key `--dry-run`.

**Fix:** One pass before the parser separates `--name=value`, and refuses a detached value that starts with `--`. Every option now refuses
an empty value unless it opts out. A review of all options found the same kind of mistake in five more places, all closed: `--yes=` and
`--accept-data-loss=` meant true; `--cluster-id ""` removed the pin; an empty number meant 0; `--limit 010` was octal and an overflow
saturated; `put KEY -hello` printed the help and exited 0.

Refusing only the names of real options was rejected, because `--from $EMPTY --dryrun` would still erase. Cost: a key that starts with `--`
needs the form `--from=--x`.

**Test:** `test_option_without_a_valid_value_erases_nothing`, and tests/cluster/test_command_line.py.
