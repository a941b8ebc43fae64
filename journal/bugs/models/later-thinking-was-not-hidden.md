# A later block of thinking came back as content, even with thinking hidden

Narrowed. A model that listed 0.14.0's known bugs called it a bug, after [two fixes had lost answers' text](thinking-after-text.md).

**Invariant.** A caller that asks to hide thinking gets none, and no call's arguments are changed for that.

**How it showed.** `<think>a</think>One.<think>b</think>Two.` gave `One.<think>b</think>Two.` with `include_reasoning` false.

**Cause.** Only a block at the answer's start was thinking.

**Fix.** The earlier tries judged the answer alone, for every caller, and changed the grammar and the budget too. This one uses two facts of the request: that its caller chose to hide thinking,
and that its chat spells neither tag. A filter then drops later blocks from the content, after the calls have been taken out. No token changes. The tags stay text once any of Markdown's code has come, where the
opening tag stands as a word or a quotation would, and if the model ends its answer without closing it. Log probabilities leave out the same bytes.
On `/v1/messages`, a request that asks for no thinking has chosen nothing, so it keeps its tags.

A tester, a model, broke the first version twice. It counted backticks, and so lost text in a double span, a longer fence and a continued message. Now any code, or a continued message, ends the filtering.
And a stream that 0.14.0 began and this release resumed had text that neither gives. Such a request now has another input hash, so a resend across the two is refused.

**What no fix can reach.** One request and one answer can have both meanings, as with `<think>\nYour reasoning\n</think>\nYour answer` after "How does such a model format its output?".
Any rule gets one of them wrong. The filter errs towards hiding only for callers who asked for that. For all others a later block stays in the content with its tags, which loses nothing.
Moving it to `reasoning` would only swap one wrong answer for another, so `test_a_second_block_of_thinking_comes_back_as_thinking` is expected to fail.

**Tests.** `tests/api/test_later_thinking.py`. `test_an_answer_that_shows_the_tags_right_after_its_thinking_is_whole` demanded the opposite of this fix for that very answer.
It now demands it where thinking is shown, and where it is hidden and the chat spells a tag. All models were scripted.

**Cost.** With thinking hidden, an answer that shows both tags unprompted, outside code and at the start of a line or straight after a word or a stop, loses what is between them. A later opening tag holds the text until it closes
or the answer ends. With tools, a call whose arguments have such a block lacks its log probabilities. During an upgrade, the two releases give such an answer with and without the block, and refuse each other's resends of any request that asks to hide thinking.
