# A thinking budget cut a character in two

Found by an independent tester, a model: `thinking-budget-cuts-a-character.py`.

**How it showed.** Where a character takes three tokens, 4 of 6 budgets ended the thinking in U+FFFD.

**Cause.** `Thought.forced` counted tokens alone.

**Fix.** Within a character, the model may pick only a token that continues it and begins no other. So the tag comes at most three tokens late.
Merely waiting three tokens would not do, since one token can end a character and begin the next.

**Tests.** `test_a_budget_cuts_no_character` and `test_only_the_rest_of_a_character_may_come_before_the_tag`. The script passes.

**Cost.** Such a token takes a pass over the vocabulary. An answer that 0.14.0 cut in this way differs if the same generation makes it again after the upgrade, as for a resend.
Raising `RULES` would refuse that resend, but also every stream with a budget that is resumed during an upgrade. Raising `Pin.rules` would keep the two releases from running together.
