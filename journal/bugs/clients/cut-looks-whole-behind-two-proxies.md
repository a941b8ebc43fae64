# Behind two proxies, a cut stream looked complete

Found by an independent tester, a model: `clients`, `cut-looks-whole-behind-two-proxies.py`.

**How it showed.** With nginx before HAProxy, a killed gateway's stream ended with no error in both SDKs.

**Cause.** nginx speaks HTTP/1.0 upstream. The gateway then marked a cut only by a reset, which the second proxy does
not pass on.

**Fix.** A stream has chunks whenever its request has `X-Forwarded-For`, which the guide asks of every balancer. That
mends HAProxy and a TCP balancer. **Still open:** nginx before nginx (`--nginx`), and a TCP balancer behind an nginx
that sends no such header.

**What else was weighed or tried.** Chunks were expected to mend two nginx too. They do not: the inner one removes them,
and closes cleanly. Refusing streams over HTTP/1.0 is left to try; it would break every nginx with default settings.

**Tests.** `test_a_cut_stream_shows_as_cut_behind_two_proxies` in `tests/faults/test_proxies.py`. Its case `nginx` is
expected to fail.

**Cost.** Chunks in HTTP/1.0 depart from RFC 9112. A forwarded client that knows none would see their sizes.
