# A line break after a call forced another call

Found by an independent tester, a model: part `t-clients`, `newline-after-call-forces-another.py`.

**How it showed.** With a strict tool or `required`, one call became ten copies and `length`.

**Cause.** `_CALLS` allowed white space after a call only as the start of another.

**Fix.** White space may also end the answer.

**Test.** `test_white_space_after_a_call_commits_to_no_other`.

**Cost.** Only under version 5 of the rules, so a running generation needs a new load.
