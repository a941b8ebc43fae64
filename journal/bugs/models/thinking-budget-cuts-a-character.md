# A thinking budget cuts a character in two (open)

Fixed, and undone. Found by an independent tester, a model: `thinking-budget-cuts-a-character.py`.

**How it shows.** Where a character takes three tokens, 4 of 6 budgets end the thinking in U+FFFD, as a cut by `max_tokens` does.

**Cause.** `Thought.forced` counts tokens alone.

**The attempt.** With [this patch](../../experiments/budget_finishes_a_character.patch), the model may pick only a token that continues the character and begins no other. So the tag comes
at most three tokens late. Merely waiting three tokens would not do, since one token can end a character and begin the next.

**Why it was undone.** It picks other tokens under the same `Pin.rules`. Another tester, a model, upgraded the hosts of a running generation (`upgrade-changes-a-generations-answer.py`).
The same key then got another answer, and a resumed stream was spliced: `Pay ten pounds to pounds to Ann now please`. That is worse than a replacement character in the thinking.

**Invariant.** Two releases that serve one generation pick the same tokens for it.

| Other ways | Why not |
|---|---|
| A flag in the pin of a generation that 0.15.0 loads | A host that goes back to 0.14.0 ignores it, and the answer changes in the other direction |
| Another input hash for requests with a budget | Every such stream that moves between the releases is lost, and a new gateway can still have old hosts |
| The gateway drops the half character | The tokens stay, but the two releases' gateways give different text for one key |
| A new `features.RULES` | Right, but the two releases then serve no generation together. The patch should go in with the next release that raises it |

**Tests.** `test_a_budget_forces_the_tag_where_0_14_0_did_even_within_a_character` fails with the patch, and the second script passes without it.
`test_a_budget_cuts_no_character` is expected to fail.
