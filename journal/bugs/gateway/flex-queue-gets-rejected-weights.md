# Flex work that had not begun got weights that were rolled back

Found by an independent tester, a model: `keyed-flex-queue-gets-the-rejected-weights.py`.

**Invariant.** Flex work with no token, and no tie to a generation, does not start on weights that were rejected, or on a canary that would not take it now.

**How it showed.** 23 of 40 keyed requests got their first token from the rejected weights after a rollback served. A canary with a share of 0 answered its whole queue.

**Cause.** Keyed work stayed in any drain that kept no model down, and a canary with no share does not drain.

**Fix.** `_leaves_drain` starts such work again. If another gateway has bound the key meanwhile, the first binding still wins.

**Test.** `test_keyed_flex_work_with_no_token_leaves_weights_that_it_would_not_get_now`. The script passes. **Cost.** The prompt is read again.
