# reverse-paging-repeats-records: Paging as the manual said omitted records in reverse (fixed)

**Symptom:** With `reverse=true`, setting `from` to the last key plus `%00` returned 10 of 100 keys, repeatedly, and then an empty page.

**Cause:** The caller had to derive the next request, and the instruction named no direction. It also failed for `columns`, whose rows need not show the key,
and a bound such as `2h ago` moved between pages.

**Fix:** A full page has `next`, the whole query string of the following one, with resolved times. CSV has it in a `Link` header. It holds no state, so any node serves it.
A query string was chosen over an object because it needs no rule for repeated routes or for bytes that are not UTF-8.

Reading one record beyond the limit would avoid an empty last page. It was rejected, since a page would then fail when only the range after it is unavailable.

**Tests:** The HTTP tests of `tests/cluster/test_several_routes.py`.
