# Thinking could not be turned off where the model opens it

Found by an independent tester, a model, in the part `models`: `thinking-off-is-ignored.py`.

A template with no switch, which left `<think>` to the model, accepted both ways of turning thinking off, and the
model thought. Only a block that the template had opened was closed. Now a probe shows whether the switch changes the
prompt. If not, and the vocabulary or the template knows the tag, the prompt ends with an empty block. I did not
forbid the token instead, expecting that a model would then think without its tags.

Test: `test_a_model_that_opens_its_own_thinking_gets_an_empty_block`. Cost: a model that has the token but never
thinks gets the block too, when told not to think. A model whose files never name the tag cannot be told from one
that does not think.
