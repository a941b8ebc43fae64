# A resumed list of prompts had repeats that ran only once

Found in 0.14.0 by an independent tester, a model, with `resumed-list-loses-its-cached-count.py`.

**How it showed.** Four prompts had 160 cached tokens each, and their gateway was destroyed. The bill had 2,116 rows and 480 repeats, where 2,596 ran once.

**Cause.** A head held only the sum of the cached counts, so the next gateway put all 640 on the first prompt.

**Fix.** The head holds and sends each prompt's count. A replay brings them to its new head.

**Test.** `test_a_resumed_list_keeps_each_prompt_s_cached_count`.

**Cost.** `Open` and `Held` have an optional field. A head of 0.14.0 still sends only the sum.
