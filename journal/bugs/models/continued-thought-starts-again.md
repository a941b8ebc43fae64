# A model whose tags are plain text starts a continued thought again

Tried, and still open. Found by an independent tester, a model: part `last-clients`, script `continued-thought-starts-again.py`.

**How it shows.** Neither the template nor a single token has the tags. The block that is sent back is dropped, so the thought is repeated.

**Cause.** By its files, such a model cannot think. [An earlier fix](continued-thought-hid-the-answer.md) opens no block for those.

**Tried.** [Opening the block whenever the request asks for thinking](../../experiments/asked_thinking_opens_the_block.patch) passed the script.
But a model that truly cannot think then gave its whole answer as thinking, and no text: `continued-thought-hides-the-answer.py`, with
`adaptive` in place of `disabled`. A missing answer is worse than a repeated thought, so the patch was dropped.

**Not tried.** A block's signature could name the model that wrote it.

**Test.** `test_a_model_whose_tags_are_plain_text_goes_on_with_a_continued_thought` is expected to fail.
