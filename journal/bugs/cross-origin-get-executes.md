# cross-origin-get-executes: Without TLS, a page of another origin could start a GET

**Found by** an independent model-run test of HTTP, TLS and monitoring.

**Symptom.** With `--insecure`, an image tag in another origin's page made the node execute a scan. The page could not read the result.

**Cause.** A browser sends no `Origin` with such a GET, and sends `Sec-Fetch-Site` only to HTTPS and loopback URLs.

**Fix.** If both are absent, a `Referer` must be of the same origin. That alone failed, since a page can suppress it. A browser's request with
none of the three therefore needs `X-Requested-With`, which the dashboard sends and another origin cannot add without a preflight.
`User-Agent` alone would also match scripts such as PowerShell, so a browser is recognized by that together with `Accept-Language`.

**Cost.** An API URL typed into a browser is refused on a plain, non-loopback address: it equals a link from a page without a `Referer`. A
script that sends both headers of a browser must add `X-Requested-With`.

**Tests.** `test_page_of_another_origin_cannot_use_the_api`, `test_get_of_a_page_that_suppresses_its_referer_is_refused` and
`test_scripts_and_the_dashboard_need_no_referer`.
