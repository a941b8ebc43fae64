# A list's prompts count each other's rows as cached

Found by an independent tester, a model: `core`, `list-bills-its-own-rows-as-cached.py`.

**How it shows.** A new cluster's only request has 8 prompts with a common opening of 2,000 tokens. Between 11,424 and 13,808 of its
16,008 tokens are billed as cached. Sent one at a time, they could find 14,000.

**Cause.** A later prompt finds the blocks of an earlier one that have come back by then.

**What failed.** `experiments/lists_share_nothing.patch` lets a list's prompts reuse only what was cached when the list arrived. The script
then passes, with no cached tokens. But the request ran 16,032 rows in place of 4,608, its client paid in full for every prompt, and each
prompt needs its own room in the cache. That grows with the list, up to 128 times, so plain use was worse than with the bug.

**Why no cheaper way gives 0.** Each executed row counts once, and `rows` is `prompt_tokens - cached_tokens + completion_tokens - choices`.
So a count of 0 means that every prompt runs in full.

**Fix.** When a list opens, each prompt gets a lender: the prompt that runs the last block which they share. It starts only
once that block is back, and until then gives its turns to the lender. So the count is that of the prompts sent one at a time, longest
first. The script's list is billed 14,000 every time.

**The script was wrong to want 0.** It quotes a sentence that 0cb5941c wrote and no release had. The manual of 0.8.0 promises only the
formula for `rows`, and that each executed row counts once, and both hold. `list-bills-its-own-rows-as-cached-strict.py` replaces it.
That wants the exact count and rows, in the answer and in the ledger, for each of three lists. It reports the bug on 0.9.0.

**A second failure.** `experiments/borrowers_open_later.patch` opened a waiting prompt only at its lender's first token, like a
later choice. Its tokens were then hidden from admission, so a tenant could pass its `cache_rows`.

**Test.** `test_a_list_has_the_cached_count_of_its_prompts_sent_one_by_one`, and on real processes
`test_a_list_computes_its_common_opening_once`. They replace an expected failure that asked for 0.

**Cost.** A list whose shared rows are not cached yet waits up to a trip round the ring for each lender in turn, 7 at most.
It runs fewer rows. The fix first caused [two delays](lists-wait-for-their-lenders.md). Evictions and other requests can still change what is cached, as for any request.
