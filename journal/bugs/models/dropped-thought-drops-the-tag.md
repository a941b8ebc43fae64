# A template that dropped a continued thought dropped its `<think>` too

A lead of an independent tester, a model: part `last-clients`. It was reproduced in process, and not on a trained model.

**How it showed.** On `/v1/messages` with thinking off, the last message had only a `thinking` block. Under a template like R1's, the prompt
lacked the `<think>` that it otherwise ends in. A model that always thinks could then give its thought as its answer.

**Cause.** Such a template writes the tag only for a new turn, and the chat was rendered as a continued one.

**Fix.** If the prompt is a new turn's but for that tag, the chat is rendered as a new turn.

**Test.** `test_a_thought_that_the_template_drops_leaves_the_prompt_as_it_was`.

**Cost.** Such a chat is rendered once more.

**Second fix.** The rule missed `reasoning_content`, the form that a chat itself returns, and a block that an empty text follows. A tester, a model, showed that:
part `last-fixes-text`, script `dropped-reasoning-still-loses-its-tag.py`. It now holds for any continued message with thinking and no text.
An empty message with no thinking is still rendered as `transformers` renders it. The test is `test_a_chat_whose_reasoning_the_template_drops_begins_afresh`.
