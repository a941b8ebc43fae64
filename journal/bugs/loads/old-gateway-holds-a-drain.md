# Beside an old gateway that was cut off, a reload never ended

**Found by** an independent tester, which is a model: `health`, `old-gateway-drain-never-ends.py`.

**How it showed.** In a rolling upgrade, `load` still waited after 250 s, and the old generation took new requests.

**Cause.** The head said that it had [closed](drain-cuts-unheard-gateway.md), which turned the loader's deadline off.
But an old gateway does not say what it has heard, which read as "has heard", so the head refused it nothing.

**Fix.** Saying nothing now differs from having heard. A leaving head that has let in such a request never reports that
it has closed, so the deadline stays.

**Test.** `test_a_head_is_not_closed_to_a_gateway_that_does_not_say_what_it_has_heard`.

**Cost.** In such a drain, the answers of cut-off gateways end after 180 s, as they did in the older release.
