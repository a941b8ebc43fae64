# A stop string that never matched put a special token in the answer

Found by an independent tester, a model: part `clients`, script `unmatched-stop-shows-special-token.py`.

**How it showed.** With `"stop": "<|im_start|>user"`, `Yes. Bye.` became `Yes.<|im_start|> Bye.`

**Cause.** The stage spells each special token that a stop string names, so that the head can match it. Nothing removed it again.

**Fix.** `AnswerText` notes where such a token lies in what it holds, and leaves it out on release. Removing the name from the text
instead would also remove one that the model had spelled in ordinary tokens.

**Tests.** `test_a_stop_string_that_never_matches_changes_nothing` and `test_a_special_token_is_matched_but_never_sent`.

**Cost.** None measured.
