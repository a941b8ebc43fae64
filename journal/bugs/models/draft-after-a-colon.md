# A draft call became a real one if its block began within a sentence

Found by an independent tester, a model: part `t-clients`, script `draft-after-colon-is-called.py`.

**How it showed.** A model that knows no thinking wrote `Here is my reasoning: <think>`, a call, `No, too risky.` and `</think>`.
The client got the call.

**Cause.** [Telling a mention from a block](mention-of-think.md) went by two characters before the tag and one after it, and was final.

**Fix.** A tag before a line break opens a block, unless it is an item of a list.
Any mention without quotes is now only a guess. Calls after it wait for the answer's end, and are content if `</think>` comes first.
On such a model, a `</think>` just after an opening quote, or in the span of code `<think>...</think>`, closes nothing (`--quoted-end`). A tag that begins a longer span of code is a mention on any.

**Tests.** `test_a_block_that_begins_within_a_sentence_holds_drafts` and `test_a_closing_tag_shows_that_a_mention_was_a_block`.
On 12,000 random texts the result did not depend on how they were divided, and on 2,000 the parser found no call that the grammar had left free. Versions 1 to 3 kept their grammars, and their results on 6,000 texts.

**What failed.** At first a tag after a comma or colon opened a block too. Another tester, a model (part `f-gateway`,
`mention-after-comma-loses-call.py` and `span-of-code-ends-block.py`), showed that this lost real calls, and that quoted closing tags have more forms.
I also put every such rule into the strict tools' grammar, and the lexer ran out of fuel. So under a grammar only the rule of the line
break is new. On SmolLM2's vocabulary the grammar that I had tried needed over 300,000 of the 1,000,000 allowed, and today's needs less.

[A later fix](quoted-block-loses-a-strict-call.md) changed the rules for line breaks and quoted closing tags again.

**Cost.** Such calls do not stream. The rules are now of version 4, so every node must be upgraded before the next load. A generation of
version 3 keeps its grammars, has its answers with tools checked at their end, and ends one in `model_error` if the two versions read it differently.

**Still open.** A strict tool's mask cannot wait: at a call's first token it must either hold the model to the tool, or not. So after
`So <think> maybe`, on a model that knows no thinking, the call is real. `test_a_strict_tool_leaves_a_block_free_that_begins_like_a_mention` is expected to fail.
