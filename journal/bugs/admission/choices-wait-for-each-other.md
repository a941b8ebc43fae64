# In a full cache, a request's choices kept each other waiting for a minute

It was a known issue.

Tokens leave in a fixed order, so a stream stood still while one choice was preempted, although the others ran on and held the blocks. After 3 s with no
entry, those that are ahead now give their blocks to those behind, as far as the pause so far pays for computing them again.

Test: `test_a_request_for_choices_is_refused_at_once_or_has_no_long_pause`.

**Cost.** Such a request may spend up to two thirds as long again on recomputing. That was not measured. A list that holds back too much is still ended.
