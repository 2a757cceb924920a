# cross-origin-get-executes: Without TLS, a page of another origin could start a GET (partly fixed)

**Found by** an independent model-run test of HTTP, TLS and monitoring.

**Symptom.** With `--insecure`, an image tag in another origin's page made the node execute a scan. The page could not read the result.

**Cause.** A browser sends no `Origin` with such a GET, and sends `Sec-Fetch-Site` only to HTTPS and loopback URLs.

**Fix.** If both are absent, the `Referer` must be of the same origin. The node's own pages send none.

**What remains.** A page can suppress its `Referer`. Its request then has no header that a typed URL or a script could not also have.
Refusing every `User-Agent` of a browser was rejected, because scripts send those too, and requiring a header of our own would break every
existing caller. TLS closes the gap.

**Tests.** `test_page_of_another_origin_cannot_use_the_api`; `test_get_of_a_page_that_suppresses_its_referer_is_refused` is the expected failure.
