# A mask could decide whether a model called a tool

A lead of an independent tester, a model: part `models`.

**How it showed.** A scripted model whose first choice was `<|python_tag|>`, or JSON after a space, had to take its second: text in place of a call, or the reverse.

**Cause.** A grammar barred every token with no text, and any space before JSON.

**Fix.** That marker may be an answer's first token, and the grammar does not see it. Beside tools, JSON may follow one space.

**Tests.** `test_a_grammar_lets_llama_begin_a_call_with_its_silent_marker` and `test_a_model_that_begins_its_json_with_a_space_is_not_steered_to_a_call`.

**Still open.** Masks also bar rare spellings of valid values, let a number run on, and fail on some intricate schemas. Five tests had come to assert those
faults. They are expected failures again. No wider grammar was tried.
