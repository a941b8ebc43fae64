# A list's prompts count each other's rows as cached

Tried, and undone. Found by an independent tester, a model: `core`, `list-bills-its-own-rows-as-cached.py`.

**How it shows.** A new cluster's only request has 8 prompts with a common opening of 2,000 tokens. Between 11,424 and 13,808 of its
16,008 tokens are billed as cached. Sent one at a time, they could find 14,000.

**Cause.** A later prompt finds the blocks of an earlier one that have come back by then.

**What failed.** `experiments/lists_share_nothing.patch` lets a list's prompts reuse only what was cached when the list arrived. The script
then passes, with no cached tokens. But the request ran 16,032 rows in place of 4,608, its client paid in full for every prompt, and each
prompt needs its own room in the cache. That grows with the list, up to 128 times, so plain use was worse than with the bug.

**Why no cheaper way gives 0.** Each executed row counts once, and `rows` is `prompt_tokens - cached_tokens + completion_tokens - choices`.
So a count of 0 means that every prompt runs in full.

**Options that were not built.** A prompt could wait for the rows that it shares with another. The count would no longer depend on
timing, though it would not be 0. A list of growing prompts would take a trip round the ring for each.

**Test.** `test_a_ring_s_first_request_has_no_cached_tokens_though_its_prompts_begin_alike` is expected to fail.
