# A local proxy showed every tenant's metrics to strangers

Found by an independent tester, a model: `guards`, seen once, with no script.

**How it showed.** From loopback, `/metrics` named every tenant despite `X-Real-IP`, `Via` or `X-Forwarded-Proto`.

**Cause.** Loopback counted as a monitor, unless one of two headers was there.

**Fix.** Only a monitor's key sees other tenants' lines. Loopback with no key gets the public page, and with any usual
header of a proxy it gets 401.

**What else was weighed or tried.** A longer list of headers is not enough, since a TCP proxy adds none. Its clients can
still read the public page.

**Tests.** `test_a_proxy_on_loopback_shows_no_tenant_to_strangers` in `tests/gateway/test_guards.py`.

**Cost.** A local scraper needs a monitor's key for the tenants' lines.
