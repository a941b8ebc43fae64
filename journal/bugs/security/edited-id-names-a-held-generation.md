# An edited completion id chose a held generation

Found by an independent tester, a model: `edited-id-names-a-held-generation.py`.

**Invariant.** A canary with no share answers a key without `canaries` only for a request that it drew earlier.

**How it showed.** A tenant copied a canary's number and load id into the ids of new prompts, and sent those as keys. The canary, at 0%, answered them.

**Cause.** Any well-formed id passed for a resend.

**Fix.** When a canary draws such a key's request, the last six bytes of its nonce become a tag over the cluster, load, tenant and input. At
0%, a resend needs that tag, a key that the store has bound, or an event id, which has a tag already.

A tag at the id's end would be simpler, but a gateway of 0.14.0 would take that id for a plain key, and answer and bill it anew. Ids are not
doubted while the canary has a share: any client can then draw it, and stay there with a `session_id`, and ids of 0.14.0 must still work.

**Test.** `test_an_edited_id_does_not_choose_a_canary_that_has_no_share`. The script passes.

**Cost.** At 0%, two true resends by completion id get a 403: that of a request which had its own `Idempotency-Key`, whose nonce is
the key's, and that of an answer by a gateway of 0.14.0. The key itself still works, as does `Last-Event-ID`.
