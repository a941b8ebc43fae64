# A host that came straight back with an empty disk got no standby

An independent tester, which is a model, found it (`core` of the review of 0.9.0: `host-that-fetches-again-gets-no-standby.py`). All streams failed beside a ready standby.

**Cause.** A host whose stage was `starting` was never suspected.

**Fix.** While a standby holds the weights, a host of a serving ring is suspected once it has fetched for 3.5 s. One that only reads its weights is
suspected after 15 s, and only if every other stage has kept its measured cost: after a power cut, some host is always the last.

**Tests.** `test_a_host_that_must_fetch_again_gets_a_standby`, `test_a_host_that_alone_must_read_its_weights_again_gets_a_standby`.

**Cost.** A standby may be spent on a host that was nearly ready.
