# Flex work that waited in its gateway was never billed

Found in 0.14.0 by an independent tester, a model, with `waiting-flex-work-is-never-billed.py`.

**How it showed.** With `--keep` exceeded, a flex prompt waited 20 minutes for its tenant's rate. It was answered, and its 9,050 tokens were in no bill. With a key it got a 410.

**Cause.** Its birth was fixed before it waited, and only requests with a session held the horizon. The ledger took it for a resend of a request that had expired.

**Fix.** A request holds the horizon once its birth cannot change: it is a resend, or a ring may have run it. Any other is born again just before its first session,
if it has waited five minutes. With a key the store does that, and only once the horizon has passed, since another sending may have run rows under the old birth.

The tester suggested that every open request hold the horizon. One throttled tenant would then have stopped expiry for days. Renewing each waiting request
as the horizon moves would have tokenized the whole queue every 30 s, since the seed goes by the id.

**Tests.** The last three of `tests/gateway/test_births.py`.

**Cost.** A prompt that has waited five minutes is tokenized again, and a key that the horizon has passed is looked up again. A flex resend holds details back while it waits.
