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

**Fix.** When a list opens, each prompt gets a lender: the longer prompt that runs the last block which they share. It starts only
once that block is back, and until then gives its turns to the lender. So the count is that of the prompts sent one at a time, longest
first. The script's list is billed 14,000 every time. The script still calls any count above 0 a find, but the manual counts what
other prompts of a list had computed.

**A second failure.** `experiments/borrowers_open_later.patch` opened a waiting prompt only at its lender's first token, like a
later choice. Its tokens were then hidden from admission, so a tenant could pass its `cache_rows`.

**Test.** `test_a_list_has_the_cached_count_of_its_prompts_sent_one_by_one`, and on real processes
`test_a_list_computes_its_common_opening_once`. They replace an expected failure that asked for 0.

**Cost.** A list whose shared rows are not cached yet waits up to a trip round the ring for each level at which its prompts branch.
It runs fewer rows. Speed was not measured. Evictions and other requests can still change what is cached, as for any request.
