# A resend by the client's own key first ran on the newer generation

It was a known limit, which independent testers, who are models, reproduced (`bills`:
`k2-resend-after-reload.py`): the resend got 410, and all 202 rows counted again in generation 2.

**Cause.** The store was asked about a key only at the first token, after the prompt had run.

**Fix.** The key is looked up first, by a `Bind` that leaves a free key free. Binding that early was rejected:
a request that is then refused would hold its key to a generation that never answered it. Two first sendings
of one key that race through a reload can still each run their prompt.

**Test.** `tests/gateway/test_key_lookup.py`. Cost: a request with its own key waits for one more commit of
the store before it starts. `Bind` has a new last field; a loader that does not know it binds the key, which
is safe.
