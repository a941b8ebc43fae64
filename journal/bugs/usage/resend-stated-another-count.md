# A resend stated another cached count than its bill

Found by an independent tester, a model, in the part `bills`, with `soak.py`. Four checkers had been weakened for it.

**How it showed.** After an eviction, a resend stated 0 cached tokens, and 400 were billed.

**Cause.** Only the ledger had the settled count, and only the ledger knew an earlier sending's rows.

**Fix.** The count now travels with whatever names the answer: the key's binding, and the end of the completion's id. A head
remembers the rows that its last 32,768 prompts ran, and takes a request's own off what a retry finds. The ledger takes such
a count as it is. The four checkers are those of 0c798839 again.

**Tests.** `test_a_resend_s_response_states_the_billed_cached_count`, `test_a_prefill_that_its_client_gave_up_is_not_cached`,
`test_every_sending_states_the_billed_count_on_a_warmer_or_colder_ring`.

**Options that were not built.** Asking the ledger needs a collection from every node, and a resend by id must work with no store. A head's
memory alone fails on another ring.

**What failed.** At first a key's count reached the ledger only for a single choice. A tester, a model (part `fixes-bills`),
showed an answer with `n` = 2 that stated 1,600 and was billed none.

**Left.** The response can still differ where no gateway can know the count: the id or key is from before 0.9.0, the id of an
unkeyed stream left after 40 s with no token, or a head restarted between a prefill that was given up and its resend.
`test_a_resend_by_an_id_that_left_before_its_first_token_states_the_first_count` is expected to fail.

**Cost.** Keys have format 4. An id is a few characters longer, and gains its ending only with the first token. Speed was not measured.
