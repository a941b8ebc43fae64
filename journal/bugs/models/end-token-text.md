# An end token that was not special was sent as text

Found by an independent tester, a model, in the part `models`: `end-token-text-in-answer.py`.

An answer ended in `<|eot|>`, because only special tokens, or end tokens under a grammar, lost their text. End tokens
now have none, in log probabilities too. A generation that is already loaded keeps the text, since its completion ids
must keep their answers.

Test: `test_an_end_token_has_no_text_even_if_it_is_not_special`. Cost: the fix needs a new load.
