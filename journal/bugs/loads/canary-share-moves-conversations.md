# Conversations under way crossed between a canary and the main generation

Found by an independent tester, a model: part `t-record`, script `canary-share-moves-conversations.py`.

**How it showed.** After `promote --share 1%`, 19 of 20 conversations left the canary. Just after a reload, half of the old
conversations went to a new canary.

**Cause.** Each turn was drawn anew, unless its last turn was on a live generation that is no canary.

**Fix.** Only a conversation with no known last turn is drawn. Any other goes to a canary just if that had its last turn.
A share of 0 still takes all traffic off a canary, since an operator needs a way to do so.

**Tests.** `test_a_smaller_share_leaves_a_canary_its_conversations_unless_it_is_none` and
`test_a_canary_takes_no_conversation_of_a_retired_generation`.

**What failed.** One request that named the canary then drew every other with its opening there, such as all of a few-shot prompt's. Another
tester, a model, showed it (part `f-gateway`, `named-request-moves-traffic-to-canary.py`). Such a request now counts as a conversation of its own:
`test_a_request_that_names_a_canary_draws_no_other_there`.

**Cost.** A smaller share takes effect only as the canary's conversations end.
