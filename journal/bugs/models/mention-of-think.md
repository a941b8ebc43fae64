# An answer that mentioned `<think>` lost its tool call

Found by an independent tester, a model: part `clients`, script `mention-of-think-swallows-a-call.py`.

**How it showed.** After "I will search the code for the `<think>` tag", a call came back as content, with `stop`.

**Cause.** The fix of [bugs/models/draft-call-after-text.md](draft-call-after-text.md) took any `<think>` for a block's start.

**Fix.** In the parser and in the grammar, a tag between quotes or backticks opens nothing. The tester
suggested asking whether the model's files know the tag. But a model that does can mention it too, and the model in that
earlier bug's script does not, so its draft would have become a call again.

If the model's vocabulary and template do not know the tag, one within a sentence opens nothing either. Such a model
can still be prompted to think, so a tag at the start of a line or a sentence does open a block.

**Tests.** `test_a_mention_of_thinking_swallows_no_call` and `test_a_tag_between_sentences_or_after_a_quotation_opens_a_draft`.

**What failed.** At first a quote before the tag was enough. Another tester, a model (part `gateway`, `draft-call-after-a-closing-quote-is-made.py`),
showed that a block after a closing quote then had its draft made a call. So the next character now decides too.

**Cost.** The rules are now of version 3, so hosts must be upgraded before the next load. A generation of version 2 ends
such an answer in `model_error`.

So did one of version 1, for a call that it had always returned, if the mention was taken for a block (`upgrade-refuses-a-call-that-worked.py`).
On a model that knows no thinking it now returns that call again, unless the tag is closed. Then the stream has shown the draft as a call,
and ends in `model_error`. On a thinking model the refusal stays: the generation may neither change its answer nor return a call from a block.
Test: `test_a_first_generation_that_knows_no_thinking_keeps_a_call_after_a_lone_tag`.

From version 4, a tag after an article is a mention on a thinking model too, if no tool is strict, since no sentence ends there, and [a closing tag takes that back](draft-after-a-colon.md).
Test: `test_a_thinking_model_s_tag_after_an_article_swallows_no_call`.

**Still open.** On a model that knows thinking, any other mention with no quote opens a block, as does one that begins a sentence on any. I first took any tag after a word and a space for a mention, but
`so <think>` and then a draft became a call, which is worse than a call that is lost.
Nor does it help to wait for the answer's end: `First <think> must go.`, a call and the end is also what a model writes that forgets to close its
block, and a call inside one must stay content. `test_a_thinking_model_s_bare_mention_of_thinking_swallows_no_call` is expected to fail.
