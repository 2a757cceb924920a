# proxy-blocks-dashboard: The dashboard did not load through a reverse proxy with a host name

**Found by** a model-run test with nginx 1.22 and Chromium.

**Symptom.** With `Host` rewritten, `/dashboard.js` got 403 and the page stayed at "Loading…". With `Host` kept, everything but the health checks got 403.

**Cause.** Chromium sends `Origin` for a module script of the same origin, and the server compared it with `Host` even for static files. No option added a host name.

**Fix.** Static files skip the origin check. `--public-urls` adds origins, host names and path prefixes. `X-Forwarded-Host` is not trusted, since a page could set it after DNS rebinding.

**Test.** `test_node_serves_a_proxy`, `test_public_urls_admit_no_other_origin` and `test_gateway_serves_the_dashboard_under_a_name_and_a_prefix`. Both forms were also run once through nginx with Chromium.
