# An edited completion id chose a held generation

Found by an independent tester, a model: `edited-id-names-a-held-generation.py`.

**Invariant.** A canary with no share answers a key without `canaries` only for a request that it drew earlier.

**How it showed.** A tenant copied a canary's number and load id into the ids of new prompts, and sent those as keys. The canary, at 0%, answered them.

**Cause.** Any well-formed id passed for a resend.

**Fix.** When a canary draws such a key's request, the last six bytes of its nonce become a tag over the cluster, load, tenant and input. At
0%, a resend needs that tag, a key that the store has bound, or an event id, which has a tag already.

A tag at the id's end would be simpler, but a gateway of 0.14.0 would take that id for a plain key, and answer and bill it anew. Ids are not
doubted while the canary has a share: any client can then draw it, and stay there with a `session_id`.
The first version also refused earlier releases' ids, which the upgrade tests caught. The loader now marks a canary that it saves while every
gateway has its own release, and only such a canary's ids are doubted.

That mark outlived a gateway's return to 0.14.0, whose ids then got 403 at the other gateways. The journal's record of such a
gateway's join now takes the mark from every live canary, for good.

**Tests.** `test_an_edited_id_does_not_choose_a_canary_that_has_no_share` and
`test_a_canary_s_ids_are_not_doubted_once_an_earlier_release_s_gateway_has_joined`. The script passes.

**Cost.** At 0%, a resend by completion id gets a 403 if the request had its own `Idempotency-Key`, whose nonce is the key's. The key itself
still works, as does `Last-Event-ID`. A canary that has run beside another release's gateway is not guarded. A stored load and a node's join have one more optional field each.
