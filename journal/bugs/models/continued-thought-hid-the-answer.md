# A model that cannot think answered nothing after a `thinking` block

Found by an independent tester, a model: part `fixes-text`, script `continued-thought-hides-the-answer.py`.

**How it showed.** The last message ended in another model's thinking, and none was asked for. The answer was empty, and billed.

**Cause.** [An earlier fix](continued-thinking-stopped.md) left the block open unless thinking was turned off outright. The model never closed it.

**Fix.** It stays open only if the model can think and thinking is on. It is off if `/v1/messages` does not ask for it, and if the
template has a switch that is off by default.

**Tests.** `test_a_thinking_block_stays_open_only_if_the_model_thinks`, and on real processes
`test_a_block_of_thinking_hides_no_answer_if_no_thinking_is_asked_for`.

**Cost.** Such a chat may be rendered once more.
