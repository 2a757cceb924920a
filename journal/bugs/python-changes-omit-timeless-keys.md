# python-changes-omit-timeless-keys: Python's `read_changes("R17")` omitted the keys without a time (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** HTTP and the command line returned three keys, and Python one. `query` omitted them too. A cursor of one interface was refused by another.

**Cause.** The extension set `require_time` for every selection of routes. The cursor's hash covers that flag and the key bounds, which only the command line and HTTP derive from the routes.

**Fix.** `query` and `read_changes` require a time only with a time bound; `scan_route` stays as documented. A cursor is accepted with every spelling of its selection. Python continues a cursor of 0.7.0 with its old selection, and warns.

**Alternatives.** Continuing an old cursor with the wider selection would silently leave out the existing keys. Refusing it would stop running mirrors.

**Cost.** `query("R17")` on a route with such keys has more rows, and a column `key`.

**Test.** `test_changes_have_the_same_keys_and_cursors`, `test_python_continues_a_cursor_that_requires_times`.
