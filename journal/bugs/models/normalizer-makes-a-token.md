# A tokenizer's normalizer could make a control token of a user's text

I found this while looking for other ways to the forged turn in [bugs/models/template-joins-a-token.md](template-joins-a-token.md).

With an NFKC normalizer and special tokens marked `normalized`, a full-width `<` before `|end|>` became the real token,
because spellings were hidden before the tokenizer folded them. A chat is now refused if its prompt has more of such a
token after folding than before. Keeping the text as text would have given earlier completion ids another answer.

Test: `test_a_normalizer_cannot_be_led_to_make_a_control_token`. Cost: one more pass over the prompt for such tokenizers.
