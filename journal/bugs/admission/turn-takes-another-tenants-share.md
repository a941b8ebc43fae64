# One tenant's own turns shut another out of the cache

An independent tester, which is a model, found it (`stages`: `own-paused-answer-takes-other-tenants-prefill.py`). 325b3d3 does not have it.

**How it showed.** Tenant a had one long answer and two prompts of 60,000 tokens. Tenant b, with 2% of the cache, had no rows for 90 to 110 s.
Once [pressed prompts gave way](pressed-prompts-keep-the-cache.md), b still fell to 67 rows a second, of about 400.

**Causes.**

1. A turn took room from anyone, and whatever had been paused once was then spared. So a's three sessions came to hold the whole cache, one pause after another.
   Two tenants' prompts did the same to a third.
2. A tenant that could not use its share of the prefill saved it up without limit, and later had all of it.

**Fix.** A turn takes from tenants within their share only if its tenant holds nothing else that is pressed or in a turn, and for a prompt only if no older prompt is in a turn.
Of the prompts in a turn only the oldest is spared, which is enough for each to be read. An answer pauses its own tenant's later prompts.
A tenant that is passed over saves up at most 1,024 rows. The script now gives b 267 to 467 rows a second throughout.

**What failed.** With only the first rule, the second prompt's turn preempted the first prompt two tokens into its answer, and 60,000 rows were read again. So a prompt's turn
spares answers that have only begun. Sparing each tenant's oldest prompt left two tenants' prompts holding everything. Sessions of one tick are equally old, so a tie must count as older.

**Tests.** In `tests/head/test_shares.py`: `test_a_tenants_answer_and_prompts_that_fill_the_cache_leave_another_its_share`,
`test_of_two_prompts_that_were_paused_only_one_keeps_its_room_from_a_tenant_within_its_share` and `test_a_tenant_that_waited_for_room_has_not_saved_up_its_share_of_the_prefill`.

**Cost.** A second long prompt waits for the first, so its first token can come later. Such a prompt is paused more often, mostly before blocks that it has read are needed.
The head's CPU time was not measured.

**Still open.** One prompt that nearly fills the cache cannot be read while another tenant uses its share. The prompt wins after one pause, and the other tenant can be refused meanwhile.
325b3d3 refuses none in that case, but has no turns, so nothing bounds the prompt's wait. `test_a_prompt_that_nearly_fills_the_cache_leaves_another_tenant_its_share` shows it.

**Random mixes.** In 110 simulated mixes of tenants, prompts and caches, every request ended and none stood still for over 73 s. Against c28f8e1, small tenants had half as many refusals,
and their longest silence fell from 139 s to 57 s. The longest wait for a token among the long prompts rose from 124 s to 130 s, on average over the mixes.
