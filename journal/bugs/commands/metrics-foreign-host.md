# A web page or a proxy could read every tenant's metrics

It was a lead of the independent testers, which are models: on loopback, `/metrics` answered a foreign `Host`
with no key.

**Cause.** Only the peer's address was checked. A page that points its own name at 127.0.0.1 has that address,
and so has a proxy on the same machine.

**Fix.** A request is local only if its `Host` is an address, a name with no dot or the machine's own, and it
has no header that names a proxy's client. A proxy that adds none and rewrites `Host` cannot be told from a
local scraper.

**Test.** `test_loopback_opens_the_metrics_to_no_web_page_or_proxy`.

**Cost.** Not measured.
