# The manual's formula for rows was wrong for scoring with several choices

Found in 0.14.0 by an independent tester, a model, with `scoring-with-choices-breaks-the-rows-formula.py`.

With `max_tokens` 0 and `n` 4, a prompt of 50 tokens has 49 rows, and the formula gave 46. The count is right, since the prompt is read once, so the manual
now says so. `test_choices_with_no_answer_add_no_rows_to_their_prompts` already held it. The script has the old formula, and still exits with 1.
