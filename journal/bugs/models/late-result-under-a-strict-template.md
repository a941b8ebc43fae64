# A late tool result was refused, or shown after another call

Found by an independent tester, a model: part `clients`, script `late-result-is-refused-by-a-strict-template.py`, and a lead.

**How it showed.** Calls, a user's text and then the results got 400 under Mistral's templates. Under Llama 3.1's, the first
call's result came after the last call.

**Cause.** No form of the chat moved results past that text.

**Fix.** The strict forms, and the one with a call for each turn, first move results up to their calls (`results_at_calls`).

**Test.** `test_a_result_that_follows_the_user_s_text_is_moved_up_to_its_call`.

**Cost.** Such a model sees the user's text after the results.
