# An answer that mentioned `<think>` lost its tool call

Found by an independent tester, a model: part `clients`, script `mention-of-think-swallows-a-call.py`.

**How it showed.** After "I will search the code for the `<think>` tag", a call came back as content, with `stop`.

**Cause.** The fix of [bug-draft-call-after-text.md](bug-draft-call-after-text.md) took any `<think>` for a block's start.

**Fix.** In the parser and in the grammar, a tag that follows a quote or a backtick opens nothing. The tester
suggested asking whether the model's files know the tag. But a model that does can mention it too, and the model in that
earlier bug's script does not, so its draft would have become a call again.

**Test.** `test_a_mention_of_thinking_swallows_no_call`.

**Cost.** The rules are now of version 3, so hosts must be upgraded before the next load. A generation of version 2 ends
such an answer in `model_error`.

**Still open.** A mention with no quote opens a block. I first took any tag after a word and a space for a mention, but
`a <think>` and then a draft became a call, which is worse than a call that is lost.
`test_a_bare_mention_of_thinking_swallows_no_call` is expected to fail.
