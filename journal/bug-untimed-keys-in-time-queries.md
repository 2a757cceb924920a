# untimed-keys-in-time-queries: A query by time can select a key that has no time (partly fixed)

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** `erase-range --route R17 --until 2020-01-01` erased `R17/1042`. The last key of a route, shown as its latest record, was `R17/description`.

**Cause.** A query by time is one key range, and such a key sorts inside it.

**Fix.** `erase-range` already reads the first 1,000,000 records to count them. It now refuses if one of those has no time.

**What remains.** Scans, and erasures through HTTP or the library, still cover the whole range. An erasure is one log entry for a range and cannot skip a key.
Filtering scans by the form of the key would be a new kind of query in every client, and was not attempted.

**Tests.** `test_erasure_by_time_refuses_a_key_without_a_time`, and the expected failure `test_scan_by_time_omits_a_key_without_a_time`.
