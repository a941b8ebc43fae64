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

**Narrowed in 0.10.0.** A head that restarted after an abandoned prefill could not say whose blocks it had restored. Each stage now keeps
an author beside each block's seal, and mirrors copy it: `test_a_prefill_that_its_client_gave_up_is_not_cached`. That costs 8 bytes a block,
and a few array operations a batch, which were not timed. Ignoring restored blocks was not built: it would bill many retries in full.

That still missed rows that came through the host tier across a restart, or were older than the head's last 32,768 prompts. Now the
tier's labels have the author too, and the head keeps one for every block and place. A label grows from 48 bytes to 56:
`test_a_prefill_that_the_head_has_forgotten_is_not_cached_for_its_own_resend`.

**Left.** The bill is right, but the response can differ for [an id with no count](late-stream-s-resend-states-another-count.md).

**Cost.** Keys have format 4. An id is a few characters longer, and gains its ending only with the first token. Speed was not measured.
